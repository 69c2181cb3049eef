# Review of what the code assumes about its dependencies

The tests run against one version of each dependency and against logs that we write ourselves, so they cannot show a wrong
assumption. We read each assumption against the dependency's source or documentation, and ran it where that was cheap.

## Mismatches

| Dependency | We assumed | We found | Fix |
|---|---|---|---|
| aiohttp | A request is sent once, in any version from 3.12. | The client repeats a PUT after a dropped connection. 3.12.15 and 3.14.0 reuse the partly consumed body generator; against a server that drops an upload, both hang until a timeout. 3.14.5 raises `ServerDisconnectedError`. | Require 3.14.5. We did not look for the first fixed release. |
| obstore | Each failure is a `BaseError` or an `OSError`. | It accepts an endpoint without a scheme, or a key with a line break, and then panics in each request. `RustPanic` is neither type. | Such options are refused when they are read, and every exception of a request becomes `unavailable`. |
| obstore | A failed upload leaves nothing. | An aborted multipart upload stays in the bucket, unlisted. Deletion uses `DeleteObjects`, which some providers lack. | `docs/storage.md` names the lifecycle rule and the option. |
| etcd | "3.4 or later" works, and any `etcd` on the path will do. | 3.7 has removed `--experimental-peer-skip-client-san-verification`, and learners begin with 3.4. | `pool init` and the node refuse any version outside 3.4 to 3.6, and the installer skips it. |
| LeRobot | Each `video` or `image` feature is a camera. | Depth maps have the same types, and one of three flags. | They are left out. |
| LeRobot | Reading a few rows is cheap. | v3 writes a row group for each episode, in files of up to 100 MB, and each read parsed the whole footer. | The last four footers are cached. |
| Pillow | `convert("RGB")` scales a 16-bit gray PNG. | It clips each value at 255, so a depth image became an almost white frame. | Such an image is an error. |
| mcap | A seek is cheap. | Each new reader parses every chunk index and queues all later chunks. | The index keeps 32 bytes for each chunk, and a read sees only the chunks that it needs. |
| ROS | A `CompressedImage` of `compressed rgb8` is an ordinary image. | `image_transport`'s OpenCV subscriber swaps its red and blue, and its TurboJPEG subscriber does not. | It is refused until `swap_red_blue` is set. |
| FFmpeg | A damaged file raises an error. | With 16 bytes overwritten at 40 positions, H.264 raised 3 times and flagged 13 concealed frames. | A flagged frame is an error. |
| FFmpeg | A video file is one file. | It selects the demuxer by content, and opens the files that a playlist names. | No protocol is allowed. |
| ONNX | The random operators have known names. | `Dropout` is random with its input `training_mode`. No other schema has a `seed`. | That input is removed. |
| aiohttp | A proxy may have an `https` URL. | `connector.py` verifies the proxy with the request's context, which trusts only the pool's CA. | Refused with the cause. |
| etcd | A member returns what was written. | Only its log has checksums. | [Members compare their records](operator-mistakes.md#damage-inside-etcds-database). |
| nginx | Interim replies pass. | [It takes `102` for the final reply](time-budget.md). | The node sends none to a proxy. |

| CPU time | Before | After |
|---|---|---|
| Two frames from an MCAP file of 54,000 frames, a chunk for each message | 1.07 s | 0.005 s |
| Two frames from a LeRobot v3 file of 5,000 row groups, mean of the first five reads | 0.27 s | 0.04 s |
| `data inspect` on 1,000 LeRobot v3 episodes | 220 s | 30 s |

## Assumptions that hold

| Dependency | Assumption | Evidence |
|---|---|---|
| etcd | The gateway uses protobuf field names and omits default values. | `server/embed/serve.go` |
| etcd | `hasleader: true` fails calls and streams on a member without a leader. | `api/v3rpc/rpctypes/md.go`, `v3rpc/interceptor.go` |
| etcd | The member list is not linearizable by default. | `etcdserver/server.go`. A rejoin first writes its lock through the same member. |
| etcd | Periodic compaction accepts a period of seconds. | `v3compactor/periodic.go` |
| etcd | The log's frame length, padding, record types and snapshot fields | `wal/encoder.go`, `wal/wal.go`, `walpb/record.proto` |
| etcd | The gateway works on a Unix socket, the SAN option exists, and a removed member says so. | `embed/etcd.go` and the options of 3.4 to 3.6; `rafthttp/util.go` |
| aiohttp | A file that vanishes during a download is retried. | `web_fileresponse.py` answers 404 with no body, which the client treats as `unavailable`. |
| aiohttp | Nothing repeats an etcd write unasked. | `client.py` repeats only idempotent methods, and the gateway uses POST. |
| obstore | The prefix `v1/1` does not match `v1/10`. | `_list.pyi`; the archive tests, which pass on MinIO |
| obstore | A missing bucket cannot cause an eviction. | Against a server that answers 404, a read returns nothing, and a write, listing or deletion fails. |
| ISA-L | Any `k` rows of the Cauchy matrix are invertible, and a row does not depend on the row count. | `erasure_code.h`; `gf_gen_cauchy1_matrix` in `ec_base.c` |
| ISA-L | Inversion destroys its input, and a table takes 32 bytes for each coefficient. | The same, and `ec_init_tables`. The code passes a copy. |
| LeRobot | v3's paths; a frame's time is `from_timestamp` plus its timestamp; images are embedded. | `datasets/utils.py`, `dataset_reader.py`, `io_utils.py` |
| robomimic, ALOHA | The groups, shapes and types, and one action for each frame | robomimic's `docs/datasets/overview.md`; mobile-aloha's `record_episodes.py` |
| MCAP | Messages come in log-time order, and chunks and indexes are optional. | `mcap/reader.py`; the `McapWriterOptions` page. A file without an index is refused. |
| ROS 2 | The encoding names, and decoded fields in `__slots__` | `image_encodings.hpp`; `mcap_ros2/_dynamic.py` |
| ALOHA | Its JPEG rows have red and blue swapped. | mobile-aloha's `visualize_episodes.py` treats the camera arrays as RGB, and forks of its recorder pass them to `cv2.imencode` unchanged. |
| FFmpeg | The conversion to RGB follows the stream's matrix and range. | BT.601 and BT.709, each in both ranges, gave one color within 2 levels. |
| FFmpeg | Seeks, and lost packets | [Measured for each codec](lost-video-messages.md) |
| ONNX Runtime | Several threads may run one session. | The description of its pull request 19301 |
| ONNX Runtime | `ORT_DISABLE_TELEMETRY=1` before the import stops all telemetry. | Its `Privacy.md`. One module imports it. |
| HAProxy | TCP forwarding works with TLS and a check of `/ready`, and HTTP mode without TLS. | A site joined three nodes through each, with round-robin and timeouts of 50 s, and two deltas were accepted. |
| nginx | Signed paths and long polls of 25 s pass its defaults, and only the body limit must be raised. | The same run, through `proxy_pass` |

Versions: etcd's main branch at c34dc7e and its release branches 3.4 to 3.7; LeRobot at 7427f31; the installed aiohttp 3.14.5,
obstore 0.12.1, PyAV 19.2 with FFmpeg 9.1, ONNX Runtime 1.32, HAProxy 2.6, nginx 1.22, mcap 1.7.0 and mcap-ros2-support 0.7.0. We read ISA-L in copies of its files, not in the release that pyeclib
1.8.0 bundles.

## Left open

- etcd 3.5 and 3.6 were read but never run, and the archive has not run against Amazon S3.
- Video has no checksums. Of the 40 damaged files above, 24 in H.264, 34 in HEVC and 4 in AV1 decoded to other pixels without an error or a flag.
- No GPU provider, no Squid and no earlier PyAV or ONNX Runtime was run. If a GPU provider fails, ONNX Runtime falls back to the CPU, and says so on standard output.
- etcd's default quota of 2 GiB bounded the chain's headers. The nodes now turn it off.
