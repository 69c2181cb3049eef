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

Versions: etcd's main branch at c34dc7e and its release branches 3.4 to 3.7; LeRobot at 7427f31; the installed aiohttp 3.14.5,
obstore 0.12.1, mcap 1.7.0 and mcap-ros2-support 0.7.0. We read ISA-L in copies of its files, not in the release that pyeclib
1.8.0 bundles.

## Left open

- etcd 3.5 and 3.6 were read but never run, and the archive has not run against Amazon S3.
- The ALOHA recorder that we opened writes raw frames. This review did not confirm the channel order of ALOHA's JPEG rows.
- A ROS `CompressedImage` can declare `compressed rgb8`. We decode it as an ordinary JPEG, and had no sample to compare.
- etcd's default quota of 2 GiB bounds the chain's headers. Nothing raises it.
