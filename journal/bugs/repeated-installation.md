# Installing the node directories again erased the pool's metadata

**Since 0.5.0.** [The founding handshake](../pool-founding.md) has replaced these files, and a node refuses a state that it cannot order. The rest of this entry describes 0.4.0.

- **ID:** operator-g 1. **Found by** a model testing the operator's tools.
- **How it showed:** an operator copied `pool/node-I` over each node again, or reinstalled the machines and attached their intact volumes. After the next restart of all nodes, the pool was at revision 0
  without sites, and signed a second revision 1. A restored single node deleted its database, and returned to the backup.
- **Cause:** `first-start` and `initial-records.json` stay in the administrator's copy, and lie outside `data/`. Nothing compared them with the data.
- **Fix:** a node that serves writes `data/served`, and a start that finds it deletes both files. It holds the hash of the peer token, so a surviving machine's marker does not end a restored pool's first start.
  On a disk that only an earlier release has served, a report of the pool has the same effect, unless the directory is a restore's, whose reports are the backup's.
- **Second fix:** a model that tested the first fix reinstalled a restored pool whose `data/etcd` and `data/blobs` were separate volumes, and the head fell from revision 2 to the backup's 0.
  So `data/etcd` has a copy of the marker.
- **Not undone:** the copy overwrites a single node's `data/metadata.sqlite` itself. That node then refuses to start, because of its reports, and needs a backup.
- **Open:** if only 0.3.0 has run a restored pool, a repeated installation on all nodes still returns it to the backup. In one run, `pool reconcile` then recovered the head, and the reports of the two later rounds were lost.
  No fix was tried: 0.3.0 deletes the restore's ID when it reconciles, so its data looks like [a surviving machine's](earlier-restore-over-changed-nodes.md), which the restore must replace. It has an expected failure.
- **Test:** `tests/node/cluster/test_repeated_installation.py`. The tester's script passes in four variants.
- **Cost:** two more files in `data/`.
