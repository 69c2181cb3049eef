# A repeated `pool revert` was dropped

**IDs:** operations 5. **Found by:** a model testing the operator's tools.

**How it showed.** It exited 0 during a round that had started from the same revision, and the next round started from the head.

**Cause.** The end of the round cleared any `revert_to` that equaled its base.

**Fix.** The command marks its request, and the ledger records the newest opened round under `revert_round`. Only a later round clears the revert. A field in the settings was rejected, because nodes of 0.3.0 refuse unknown fields.

**Test.** `tests/node/cluster/test_reconciliation.py::test_revert_during_a_round_from_the_same_revision_applies_to_the_next`.

**Cost.** One metadata key and one query parameter. It needs the command and the nodes at release 0.4.0.
