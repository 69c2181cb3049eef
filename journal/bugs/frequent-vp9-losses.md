# Frequent VP9 losses hid each other

**Found by:** a model testing the fixes to the log readers.

**How it showed.** With rate changes and 30% loss, 17 of 3,000 simulated topics gave corrupt frames. An intact AV1 stream from libaom also had two false gaps in 300 packets.

**Cause.** The lost messages inflated the period by which they were judged. libaom can code a hidden keyframe and show it through an inter frame of the same packet, which restarts `order_hint`.

**Fix.** A VP9 GOP with two or more losses in or next to it is also judged by the lower quartile of those intervals, which leaves 1 of the 3,000. Such an AV1 inter frame counts as a keyframe. **Open:** jitter can still hide a loss that [libvpx does not report](vp9-loss-hidden-by-times.md).

**Test.** `tests/logs/test_bag_faults.py::test_frequent_vp9_losses_between_rate_changes_yield_no_corrupt_frame`, `tests/logs/test_bag_faults.py::test_av1_keyframe_that_an_overlay_frame_shows_is_no_gap`

**Cost.** Simulated VP9 topics with losses or rate changes give up to 0.6% fewer frames.
