# After two changes of the node keys, a recovery from old disks refused every site

**ID:** `guards 3` of 0.5.0.

**Found by:** a model testing the guards on real processes.

**How it showed.** Each report got `invalid_signature`, and the status advised `--abandon-sites`, which gave up four final revisions.

**Cause.** A witness kept the claim with which it first promised an epoch. The key of that claim was revoked, and the node refused the whole report although its head was valid.

**Fix.** A witness replaces its claim with each entry. For sites of 0.5.0, the node falls back to the head. A claim that is later than the head can advance a recovery by at most 100 epochs within its era.

**Test.** `tests/node/test_replaced_node_keys.py`

**Cost.** A member that has stolen a revoked node key can restart one recovery up to 100 times.
