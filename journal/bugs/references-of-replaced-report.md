# Maintenance could delete by the references of a report that a recovery had replaced

**Found by:** a model reviewing the design, by reading (`review 10` of 0.5.0).

**How it showed.** Only in the test: the payload that the new report names was not needed.

**Cause.** The references, and the reports behind them, were cached by round number.

**Fix.** `ReferenceReader` reads the round's result each time, and caches by the report's hash.

**Test.** `tests/node/test_reference_reader.py::test_references_of_a_report_that_a_recovery_has_replaced_do_not_apply`

**Cost.** Up to three more metadata reads for each change of the pool's progress.
