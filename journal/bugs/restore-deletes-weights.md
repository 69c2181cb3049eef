# A restored pool lost the weights that its sites had supplied

**IDs:** operations 3, first-pass operator 1. **Found by:** a model testing the operator's tools.

**How it showed.** Collection deleted the target of a pending revert. Before `reconcile`, no repair covered supplied weights, and the pool did not ask for them again.

**Cause.** Placeholder reports named only the head's base. Maintenance knew no round after the backup's. The reconciliation trusted its own record that the weights were stored.

**Fix.** The pool accepts the weights of any recovered revision, and the placeholder of that revision's round names them. Until then they count as in use, so they are repaired. The pool reads them before it reports or uses them.

**Test.** `tests/node/cluster/test_reconciliation.py::test_supplied_weights_of_a_pending_revert_are_kept`, `tests/node/cluster/test_reconciliation.py::test_supplied_weights_are_repaired_and_requested_again`.

**Cost.** A site that holds older weights uploads them once.
