# The admitted limits of the log readers

**IDs:** model 6, 30, 32. **Found by:** the journal and the manual of 0.3.0.

| Entry | Result |
|---|---|
| A flipped sign without a state; swapped arms that move alike | **Open.** The pool publishes each column's range, mean and deviation, and these are equal for a centered command of either sign. Frames do not decide either, because a mirrored camera has the same effect. |
| A LIBERO copy without attributes | **Open.** The keys do not tell whether a copy was already turned or shifted. A guess would corrupt the copies that were, so a file with LIBERO's camera names is read as stored, with a note. |
| Camera latency | No bug. The manual defines all times as log times, which is also when a policy would receive the frame. |
| `8UC3` as BGR | No bug. It is OpenCV's order, the message has no other evidence, and `swap_red_blue` selects the other. |
| A joystick as a stream; a skipped frame as a loss; a column outside the sample | No wrong transition: the frames are dropped or unreadable, with their cause. A silent joystick and a dead publisher give the same bag. |
| A rate below two thirds of the initial one | [Fixed](video-topic-corrupt-frames.md) |
| Memory for a parquet file | Fixed. Reading one episode loaded its whole row group: 853 MB for a file of 109 MB. It now reads in batches: 138 MB, imports included. |
| Memory for a bag's index; a slow first start; slow `full` answers | No loss or wrong answer, and the manual states them. Not measured again. |
| A `.zstd` bag in `TMPDIR` | No crash. With a limit on the file size, the bag is reported as unreadable, with the cause. |

**Tests.** `tests/logs/test_undetectable_faults.py` has the open entries as expected failures.
`tests/logs/test_lerobot_alignment.py::test_reading_an_episode_does_not_load_its_whole_row_group` has the fix, which cost nothing.
