# Containers and the episode index

Release 0.1.0 read only indexed MCAP, kept an object for each episode, and checked episodes on one core. [Logs](../docs/logs.md#time-and-memory)
has the current figures.

## How much of `rosbags` to use

A site reads short random clips from many files. `rosbags.AnyReader` was rejected from its source, and not timed: opening a ROS 1 bag parses
every index entry, opening a SQLite bag counts every message, a bag with file compression is decompressed whole, and a bag with an absent file does not open.

`rosbags` therefore parses the definitions, decodes the messages and reads the ROS 1 index, and `mcap` parses summaries and chunks. Each
container only lists blocks with their times, and reads one block. Split bags, overlapping chunks, commands and video are written once above that.

The container layer was run on files from real recorders: 39 MCAP and SQLite test bags of the rosbag2 repository, and six ROS 1 bags of
rosbag.js. For all 46,039 messages the times read equal the index. Decoding failed with a stated cause for service and action events, types
without a definition, a deliberately wrong encoding and one `Log` topic. These files showed that `/_action/` topics passed as commands
by their name. No real bag with both a camera and commands was read; the tests write those, with `mcap-ros2-support` as an independent CDR encoder.

## Finding a topic's columns

Decoding every command would give the exact columns, but commands share their chunks with the images, so a site would decompress all of its
terabytes at start-up. The index decodes a bounded sample, and a clip with a column outside the sample is an error.

A wrong guess: naming each message's numbers looked like the cost of indexing small bags, but naming once for each message shape left 1,000 MCAP
files at 12.4 to 16.6 s (before: 13.2 to 14.5 s), because it still ran once for each block. One pass over the whole sample gave 10.5 to 11.4 s. The
machine's load varied from 10 to 45 between these runs. CDR decoding is now the largest part.

## Keyframes

Instead of a bitstream parser for each codec, a read starts 0.5 s early, and four times as early until the decoder has produced a keyframe in
time. H.264 and H.265 parameter sets are kept from the start of the topic, because some encoders send them once.

## Memory and `data inspect`

| Change | Gain by itself |
|---|---|
| Episodes and readers pickled into a temporary file | Not measured alone. With it, ten times the bags add at most 1 MB. |
| HDF5's metadata cache limited to 256 kB while indexing | 81 to 70 MB for 1,000 episodes in one file |
| The episodes of a parquet file listed in batches, from the cached footer | 158 to 151 MB |
| Worker processes for `data inspect` of 1,002 episodes on 8 cores | 21.9, 19.0 and 20.4 s for 0.1.0, against 5.8, 7.7 and 4.5 s; alternated at a load of 50 to 70 |

The check now opens a video once for both ends and resizes nothing, but the workers' start-up uses that gain: CPU time rose from 18 to 19 s to 20 to 23 s.
Workers start only after 0.3 s of serial work. A site indexes in one process, which keeps its memory low.
