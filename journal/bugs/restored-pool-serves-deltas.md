# Until `reconcile`, a restored pool served deltas to excluded and revoked readers

**Found by:** a model testing the guards (`guards 8` of 0.5.0).

**How it showed.** An auditor that a site's `readers` list excluded, and one that was revoked after the backup, both downloaded a delta.

**Cause.** A restored node has the backup's members. Later revocations and the readers' history are only in the log, which it cannot read yet. Only sites were held back.

**Fix.** A pool that is not serving [serves no blob](../recovery-access.md) but a configuration or its public assets.

**Test.** `tests/node/test_route_access.py::test_recovery_serves_no_blob_but_a_configuration`

**Cost.** No weights, reports or deltas can be downloaded during a recovery.
