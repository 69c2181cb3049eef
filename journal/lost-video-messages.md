# Lost video messages, and other ordinary files that were refused

[Indexing now reads all stamps](bugs/video-topic-corrupt-frames.md), which replaces the choice below.

## The problem

A bag of 120 H.264 or VP9 messages, with a keyframe in every 30, lacked message 35. Release 0.2.0 returned the frames up to the next
keyframe as valid, although they were concealed from a wrong reference, and `data inspect --check all` reported nothing. Where the decoder
did notice, the episode became unreadable.

## Options

| Signal | Result |
|---|---|
| The decoder's errors and `is_corrupt` | Kept as a second check only. H.264 and VP9 gave wrong frames without an error. PyAV's pull request 291 quotes FFmpeg's list: not all codecs report a failed decoding. |
| Sequence numbers in the bitstream | Built for H.264 without stamps. VP9 has none. |
| Log times alone | Free, but a late message looks like a loss, and costs the frames up to the next keyframe. |
| The messages' `pts` or stamps, for all messages | Indexing would read all of a site's terabytes. Not built. |
| **Stamps, read where the log times are irregular** | Chosen. Indexing reads only the blocks around intervals above 1.2 periods. |

Reading compares all stamps again, so a loss that regular log times hide makes its clips unreadable and not corrupt. In the case above, 24 frames are
dropped and reported, and the other 95 equal those of the complete stream, in both codecs. The tests also cover HEVC and AV1, a lost keyframe, and several losses.

What remains: a frame that the camera skipped before the encoder counts as a loss, unless the messages have a `pts` that counts packets. So does a
camera that falls below two thirds of its initial rate. 
Without stamps and with regular log times, only the bitstream can show a loss. For H.264 we read `frame_num`, which misses only a run of losses whose length is a multiple of its
period. FFmpeg's HEVC decoder refused all 6 losses that we tried. dav1d refused 3 of 6 and gave the right frames for the others, which proves nothing for real scenes. A VP9 frame
names its references by slot, so only [its entropy coding](bugs/vp9-loss-hidden-by-times.md) can show a loss.

## The other faults

- **Trailing bytes.** `rosbags` refuses more than three bytes after a message's last field. The readers now call its generated
  deserializer and check only that the message is long enough. On the test bags of the rosbag2 repository, this decodes 10 more of 19,039 messages, all `rcl_interfaces/msg/Log`.
- **`ros2idl`.** The grammar of `rosbags` has no `#include`. The bag holds each included text anyway, so the directives are removed.
- **HEVC seeks.** x265 writes open GOPs, in which frames that follow a keyframe in the file are shown before it. With a keyframe interval of 2, 11 of 40 seeks
  reached such a keyframe and missed the frame, and 4 of 40 with an interval of 10. A seek now backs off until its first frame is not later than the target: 0 of 40.
