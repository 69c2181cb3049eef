# Reading logs without changing their meaning

Release 0.1.0 took a column's meaning from its position, gave each frame the nearest command, chose any lone topic as the action,
and compared a site's logs with the pool's only by width. Fifteen generated recordings, modeled on public files, showed wrong actions
or refusals. All now give their expected values.

## The action of a frame

| Option | Result |
|---|---|
| The nearest command (0.1.0) | With a command each second and 10 frames/s, half of the frames take a command that was not yet sent. |
| The last command at or before the frame | Not built. A policy that answers a frame 3 ms later would be credited one whole frame late. |
| **The time-weighted mean until the next frame** | Equals a millisecond simulation of three publishers in `tests/logs/test_bags.py`. A constant value stays exact. |

How long a command holds is not in the bag. A topic that is published on change must hold without limit, but a teleoperation stream
that stops leaves a speed that the controller has long dropped. Writing zero would be right for `diff_drive_controller` and wrong for
positions, so such frames are dropped and counted. A topic is a stream if 80% of its intervals are below 500 ms, that controller's
default timeout. The rule errs toward dropping: a joystick that publishes on change looks like a stream.

Header stamps would correct a camera's latency, but `Twist` has none, so the readers use one clock, the log time.

Expiry was at first for each topic, so when one of two publishers stopped, its joints kept their last values. It is now for each column
wherever the sampled messages set different columns. Only such a topic is decoded whole at indexing: 0.4 CPU seconds for 5,000
messages and 2.0 for 50,000, on a loaded machine.

## Matching the pool

Names and times settle column order and frame rate. Units and wrongly labelled arms show only in the values, and correcting them
automatically would be a guess, so `join` refuses and proposes the setting.

The test used the six real G1 episodes: every choice of 1 to 3 public episodes and one other as the site, 150 pairs. Arms count as
swapped if exchanging two groups of columns cuts the distance of their means and deviations from the pool's by a factor.

| Factor | Honest actions or states refused | Arms swapped | Arms and hands swapped | Halves swapped |
|---|---|---|---|---|
| 8 (the first guess) | 0 | 77 | 80 | 134 |
| 1.5, 2, **3**, 4 | 0 | 150 | 150 | 150 |

A magnitude ratio of 12 refused all 150 sites in degrees, with only the arms in degrees, and with values 57 times too small. The
factor was chosen on these same pairs, and all episodes show one task, so false refusals of sites with other tasks are not measured.
`check_ranges` exists for them.

A flipped sign of a value near zero passes every range. If the pool has a state of the same name and with like statistics, the action is its absolute command, and a
correlation below -0.8 is refused. On the same 150 pairs this refused no honest site, and raised the flips that are found, of one moving column at a time, from 766 to 2,428 of 3,900.
We did not study the rest. Without a state, a flipped sign gives the same logs as a mirrored scene.

Only members can read the pool's assets, so `join` has to redeem the invitation before it can check. It activates the key only after the
check, and the pool accepts the same key twice, so a refused `join` can be repeated. A specification in the invitation would have changed that format.

Frames are never interpolated: a blend of two frames shows neither. A step is a whole number of frames within 10% of the pool's.

## Cameras and state in the stem

The state enters through the frame features, so the network, the audit and the gates are unchanged, and the decoder loss predicts it.
It has features of its own; a sum with the image's components would be lossy once those fill the feature width. The effect of the state
and of larger frames on learning was not measured, because the feature ratios of different stems have different targets.

| Frame size, two G1 episodes | CPU time of reading and fitting | Stem | Image feature RMS (target 256) |
|---|---|---|---|
| 16 x 16 | 3.4 s | 0.4 MB | 256 |
| 48 x 64 | 4.9 s | 4.7 MB | 255 |
| 128 x 128 | 10.7 s | 25 MB | 183, limited by the int32 accumulator |

## Assumptions

| Assumption | Checked against |
|---|---|
| LIBERO stores the observation after `env.step(action)`, with `bddl_file_name`, `macros_image_convention` and `control_freq` | Its `scripts/create_dataset.py` |
| Mobile ALOHA has a `/base_action` row for each `/action` row | Public forks of its recording script |
| `yuv422` is UYVY, `yuv422_yuy2` is YUYV, and NV12 has 1.5 rows for each image row | `sensor_msgs/image_encodings.hpp` |
| `CompressedImage.format` starts with the original encoding | `compressed_image_transport`'s publisher |
| A video message is one Annex B frame, without B-frames | Foxglove's `CompressedVideo` schema |
| Message compression is a zstd frame for each message; file compression is one stream | The source of `rosbags` 0.11 |
| `8UC3` is BGR | OpenCV's convention only. `data preview` shows a wrong order, and `swap_red_blue` corrects it. |
