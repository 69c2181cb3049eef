# `GET /ready` waited 1 s for a stalled etcd

- **Found by** a model that examined two failures of `test_upload_sends_no_byte_twice_while_etcd_stalls` on 2 cores.
- **How it showed:** a site left a node whose etcd had stalled, and sent its upload again.
- **Cause:** `/ready` asks etcd for a space alarm, with a timeout of 1 s. A site leaves a node whose probe takes about 1.2 s, which left 0.2 s for all other delays.
- **Fix:** `/ready` waits 0.1 s. The request to etcd continues, and later probes of the same second get its result.
- **Measured** in the simulator, with 0.4 s or 0.8 s added to the node's probes: six of six uploads were repeated before, and none is.
  On loaded real nodes, the slowest probe of an undisturbed upload took 1.1 to 2.6 s before, and takes 0.2 to 0.6 s.
- **Test:** `tests/node/test_readiness.py`, in virtual time.
- **Cost:** a probe misses a space alarm if etcd needs over 0.1 s to report it, in place of 1 s.

## The test was wrong too

The fix did not lower the test's failure rate. With two pools and 20 busy loops on 2 cores, its assertion failed in 2 of 18 uploads before and in 5 of 18 after, always in a pool's first uploads.
It assumed that its own stall is the only delay. Under load, the pool names a starved node as slow, or a node misses its pings, and the site is then right to leave.
After a repeated commitment, the test did not even stall etcd. Two tests replace it, with the same stall and idle timeouts:

- `tests/deterministic/test_stalled_metadata.py` makes the old assertion in virtual time, for a leader and a follower. Three mutations of the product each fail it.
- The test with real processes gives the site one node. It requires one `PUT` of exactly the payload's size, no later request, and a ready node at least 5 s into the stall.

A second reader removed the node's interim replies. The old test and the one in virtual time failed, but the one with real processes passed in three of three runs.
Its probe inherited the upload's `transport_observer`, so the watchdog measured the probe's socket. The probe now runs in an empty context, and that mutation fails the test.
