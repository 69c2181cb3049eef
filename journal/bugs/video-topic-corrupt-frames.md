# Duplicate and lost video messages corrupted frames

**IDs:** logs 5, logs 6, model 5. **Found by:** a model that tried public bug reports, and the journal of 0.3.0.

**How it showed.** One duplicate gave 25 corrupt frames, and so did a loss after a slow start. A lower rate made an episode unreadable.

**Cause.** Every message was decoded, and one period from the first 64 messages judged all intervals.

**Fix.** `ros/video_scan.py` reads every stamp and packet header while indexing. It skips copies, judges an interval by the rate on both sides, and follows H.264's `frame_num` and AV1's `order_hint`. For VP9 without stamps, a GOP of unusual length is a loss. HEVC picture hashes are checked.

**Open, for lack of any trace.** An [error-resilient](vp9-loss-hidden-by-times.md) VP9 stream with a loss is a valid stream, so without stamps, a pause or regular keyframes nothing shows it. Overwritten bytes mostly give a valid stream too: of 40 files with 16 random bytes, 2 H.264, 36 HEVC, 37 VP9 and 4 AV1 files decoded to other pixels, both by default and with every `err_detect` flag of FFmpeg. With HEVC picture hashes the count fell from 13 to 0. Without stamps, a run of losses that is a multiple of a counter's period is also missed. `test_undetectable_faults.py` shows all three.

**Failed fixes for a run of 16 H.264 messages.** FFmpeg's decoder with its `err_detect` flags reported 0 of 24 such losses in real video. The rule on GOP lengths does not carry over either: at a scene cut, an intact stream from x264 had GOPs of 60, 44, 60, 60 and 60 frames, as a loss of 16 gives.

**Test.** `tests/logs/test_bag_faults.py::test_duplicate_video_messages_are_skipped`

**Cost.** Indexing reads each video topic whole, once, without decoding it.
