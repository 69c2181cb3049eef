# A VP9 loss that the times hid gave corrupt frames

**IDs:** model 5. **Found by:** the journal of 0.3.0, and models testing the fixes to the log readers.

**How it showed.** A loss without stamps or a pause, regular losses throughout a topic, and frequent losses with jitter gave corrupt frames without a finding.

**Cause.** VP9 has no frame counter, and we took a stream with a loss for a valid one because FFmpeg's decoder often accepts it. But a frame is coded with the probabilities that earlier frames left, and libvpx rejects a frame whose arithmetic decoder overruns its tile.

**Fix.** Indexing decodes a VP9 topic with libvpx. If the times do not locate the loss, the GOP is dropped after its keyframe.

| Losses found, of 24 | FFmpeg, with or without `err_detect` | Changing a packet's last bytes, to see if they are read | **libvpx** |
|---|---|---|---|
| Synthetic frames | 0 | 12 | 24 |
| Real frames, `realtime` | 18 | 11 | 24 |
| Real frames, `good` | 15 | 17 | 23 |
| Real frames, error-resilient | 0 | 0 | 0 |

Intact streams gave no error, also in 4:4:4, RGB, lossless and with temporal layers.

**Open.** An error-resilient stream resets its probabilities for each frame, so a loss leaves a valid stream, and the rules on times and GOP sizes remain. With look-ahead and alternate reference frames, only 7 of 27 losses were found, and none in a still scene.

**Test.** `tests/logs/test_undetectable_faults.py::test_vp9_losses_that_the_times_hide_are_found`

**Cost.** Indexing decodes each VP9 topic once, at about 1,600 frames a second for 320 x 240. A PyAV without libvpx uses FFmpeg's decoder.
