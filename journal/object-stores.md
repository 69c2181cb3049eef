# Reading logs from an object store

## The problem

Operators keep their logs in S3, and `--data s3://...` gave "Path does not exist". The readers use `pathlib`, PyArrow, PyAV, h5py, SQLite and `rosbags`.

## Options

| Option | Verdict |
|---|---|
| Download each drawn file to the disk cache | Not built. A clip needs a few megabytes of a file of gigabytes. |
| fsspec with a universal path | Not built. It is another dependency, and a replaced object could mix two versions within one open file. |
| **A `Path` subclass on obstore, whose files send ranged requests with `If-Match`** | Chosen. Every library takes a file object, and SQLite a VFS of four methods. |

Listing uses one recursive stream with an offset, because obstore returns a delimited listing only whole. It starts again behind each LeRobot data set, so its files are never listed.

## A failure must not look like damage

The readers skip what they cannot read: a block of a bag, a group of an HDF5 file, an episode's later rows. After a failed request that would change an index or a held-out key, and the result would be stored.
h5py and FFmpeg also replace the exception of a file object with their own, so no exception type gets through.

A process-wide count of failed requests therefore guards each result: if it has changed, the result is discarded and nothing is stored. The refill retries with a growing delay, and rounds sample from the buffer.
Without the count, all four tests with injected errors fail. It costs a few intact results of other threads.

The first version also counted a 403 for one object, as an archived one gives. The batch that had it could never be indexed. Such an object is now unreadable if a listing still succeeds.

A test hung for the request timeout in four of six runs. h5py holds its global lock during a read, and needs it to free any object, so a garbage collection on any thread waited for the store: there the test's proxy, in a site the event loop.
Collection is now off during such a read. One that has already started can still wait for that read.

## Measurements

A local MinIO on the same three cores, one run each, in seconds. No store with a real network's latency was measured.

| Step | Directory | MinIO |
|---|---|---|
| `data inspect`, 6 and 300 AV1 episodes | 0.8, 2.6 | 1.2, 5.4 |
| `data preview`, the same | 1.1, 1.9 | 1.5, 4.7 |
| Indexing, matching and splitting 300 episodes | 5.3 | 9.1 |
| Loading 16,000 transitions | 14.8; 16.2 with `half_life_days` | 16.9 |
| Listing 20,000 objects | | 0.5 |
