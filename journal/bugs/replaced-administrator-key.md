# A replaced administrator key took over a restored pool

**IDs:** operations 4. **Found by:** a model testing the operator's tools.

**How it showed.** The replaced key worked, and `restored/admin` was refused.

**Cause.** The key that `pool restore` generates had no `key_change`, so the certificate of any rotated key outranked it.

**Fix.** It gets a `key_change` later than now and than the member's.

**Test.** `tests/node/cluster/test_reconciliation.py::test_replaced_administrator_key_cannot_displace_the_generated_one`.

**Cost.** None.
