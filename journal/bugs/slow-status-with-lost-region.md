# With a region lost, the status is slow and the pool's metrics are absent (open)

**IDs:** partial-faults 2 and 5 of 0.5.0. **Found by:** a model testing partial faults.

**How it shows.** `pool status` takes 24 to 34 s or fails, and `/metrics` has no metric of the pool, so its alerts have no data.

**Cause.** The status makes its linearizable reads one after the other, and each takes up to 0.5 s between the remaining regions. `/metrics` allows it 3 s.

No fix has been tried.

**Test.** `tests/node/test_partial_faults.py::test_status_needs_few_sequential_reads` is expected to fail.
