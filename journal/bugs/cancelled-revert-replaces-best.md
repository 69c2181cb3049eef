# A cancelled revert replaced the best revision

**Found by:** a model testing the core. **Status:** fixed in format version 4, and open in versions 2 and 3.

**How it showed.** After `pool revert`, `pool abort` and `pool revert --cancel`, results were compared with the revert's target in place of the best revision, and the gate history was reset.
If the head was a regression, the pool went on from it. If the revert's round was skipped as a regression, the next round started from the target although the revert was cancelled.

**Cause.** The report of the revert's round passed that round's best revision and history on, whether or not it had published.

**Fix.** The record of a revert's round holds the earlier two in [`before_revert`](../../docs/formats/version-4.md#reverts-and-ages), and a report without a revision passes those on. So checkpoints and backups
have them too, and maintenance keeps the earlier best revision's weights. Replay now also checks the best revision in an aborted round's report, which it had not.

A search for the last report before the revert was rejected: it has no bound, and retention may have deleted that best revision's weights by then.
In versions 2 and 3, replay by 0.3.0 requires a skipped round to pass its own best revision on, and the next round to take it or to reset it to its base. No node can restore it there.

**Test.** `tests/administration/test_pending_revert.py::test_cancellation_restores_the_best_revision_and_the_history`, whose case for version 3 is expected to fail.
`tests/node/test_ledger_catalog.py::test_best_revision_from_before_a_pending_revert_is_in_use`, and the forged records of `tests/administration/test_revert_records.py`.

**Cost.** One field in the records of a revert. The nodes keep one more revision's weights while it is pending.
