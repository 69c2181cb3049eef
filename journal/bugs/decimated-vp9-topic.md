# A decimated VP9 topic passed for a lower frame rate

**Found by:** a model testing the fixes to the log readers.

**How it showed.** With keyframes 15 apart and every second message lost for 5 s, 54 of 207 frames were corrupt, without a finding. Jitter of a quarter period also cut intact HEVC topics. Release 0.3.0 had neither fault.

**Cause.** A slow GOP of the usual size counted as intact, but lost keyframes merge k GOPs into one of that size if k and the size are coprime. A period from 8 intervals also varies with jitter.

**Fix.** Such a VP9 GOP counts as damaged, and so does one that is only partly slow. A local period within a tenth of the median is the median. **Open**, unless [libvpx reports them](vp9-loss-hidden-by-times.md): regular losses throughout a topic leave no GOP at the full rate to compare with. In 1,500 simulated topics with three rates, jitter and up to 30% loss, 19 still had an undetected loss, against 20 before.

**Test.** `tests/logs/test_bag_faults.py::test_vp9_decimation_that_keeps_the_gop_size_yields_no_corrupt_frame`, `tests/logs/test_bag_faults.py::test_jitter_below_half_a_period_is_not_a_loss`

**Cost.** A true lower rate with those numbers has the same stamps and keyframes, and is dropped too.
