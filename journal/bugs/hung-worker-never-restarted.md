# A hung core or maintenance worker was never restarted

**ID:** review 14 of 0.5.0. **Found by:** a model reviewing the design.

**How it showed.** By reading: repair would stop for good, and the failure margin would erode.

**Cause.** Only API workers had a timeout for a silent event loop.

**Fix.** The other workers get 30 s, ten times as long, because their restart discards a round's sums or a repair's progress. As before, silence counts a twentieth while the process computes or waits for the disk.

**Test.** `tests/node/test_worker_liveness.py::test_every_worker_has_a_silence_timeout`

**Cost.** A worker that a debugger stops for 30 s is replaced.
