# LeRobot metadata led to other episodes' frames

**IDs:** logs 3. **Found by:** a model that tried public bug reports.

**How it showed.** Overlapping ranges and copies of a shared video gave other episodes' frames. Unlisted episodes were not reported.

**Cause.** Nothing compared the metadata with itself or with the videos.

**Fix.** Overlaps, differing entries and copies of a shared video are left out. Totals, surplus frames, frame sizes and unused videos are reported. **Open:** one video with surplus frames at its start equals one with surplus frames at its end, which is common and harmless. It is read, with a note.

**Test.** `tests/logs/test_lerobot_alignment.py::test_episodes_that_claim_the_same_frames_are_left_out`

**Cost.** Of two episodes that claim the same frames, the right one is lost too.
