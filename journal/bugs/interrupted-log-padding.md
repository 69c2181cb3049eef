# One failed write ended the padding of the log before a rejoin

- **Found by** a model running the suite on 2 cores.
- **How it showed:** `test_new_cluster_sends_a_large_database_as_a_snapshot` failed once. The rejoining member got the log, which [stalls on a slow link](slow-rejoin.md).
- **Cause:** `pad_log` returned at its first error, or after 30 s even while it advanced. The failed run left no logs, so either may have happened.
  With four clusters on 2 cores, the padding took 11 to 27 s.
- **Fix:** a failed write is sent again. The padding ends after 15 s without a successful write, or after 120 s.
- **Measured** with a pause of the leader's etcd for 6.5 s during the padding: three of three runs failed before, and none of three fails.
- **A fix that failed:** `EtcdGateway.call`, which sends up to four copies of a slow write. Two of two runs failed, with four clusters and 20 busy loops on 2 cores.
- **Limit:** with six clusters and 12 busy loops on 2 cores, three of three runs fail with the final fix too. There no write succeeds for 15 s, and the leader's own quorum probes fail. The node then gets the log.
- **Test:** `tests/node/test_log_padding.py`, in virtual time.
- **Cost:** if the peer fails during the padding, the next attempt to rejoin starts up to 15 s later. On a slow cluster the padding can take 120 s in place of 30 s, once for each cluster.
