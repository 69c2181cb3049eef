# Erasure coding

## Problem

Full copies on a majority put `(f + 1)/n` of all bytes on every node: 46 GB of a round of 1,000 x 80 MB on 7 nodes, and
the test machines have 25 GB free. A node also receives that many bytes, so more nodes add little capacity.

## Library

CPU milliseconds to encode 80 MB, median of 7, from `benchmarks/storage/blob_primitives.py` on an 8-core EPYC virtual machine:

| Code | pyeclib's `encode` | ISA-L from pyeclib's wheel, through ctypes |
|---|---|---|
| 2 + 1 | 167 | 3 |
| 3 + 2 | 181 | 2 |
| 4 + 3 | 182 | 3 |

Both run the same kernels. pyeclib returns every fragment as a new `bytes` object with its own header, and new memory is slow
on these machines (`data-path.md`). The direct call leaves the data chunks in place and writes parity into a recycled buffer.
Its figure is for a stripe in the cache, as it is after hashing. The cost is a dependency on the wheel bundling `libisal`;
a system library is the fallback.

## Degraded writes

With a node down, 4 of 5 shards of the 3 + 2 code are not enough: two of those four nodes may fail after the fifth returns.
Two ways to keep the invariant, by arithmetic:

| Way | Stored, 5 nodes with 1 down | 7 nodes with 1 down | Sent again when a node dies at the end of an upload (7 nodes) |
|---|---|---|---|
| Put each missing shard on `f + 1` nodes | 2.33 | 2.5 | 0.75 of the payload |
| Use the code with `live - f` data shards | 2.0 | 2.0 | 1.67 |

The second stores less, and needs no placement record: node `i` always holds shard `i`, a full copy is the code with one data
shard, and the invariant is a count. It was chosen. Its price is that a failure restarts the replication of every upload in
progress.

## The three designs

`benchmarks/storage/blob_store.py`: receive, hash, replicate, fsync and read back, with TLS. Each node is an 8-core virtual machine
with 4 workers, and there are 4 client machines. The links are tunnels, and other tenants changed their speed by up to 2x
within minutes, so compare only rows of one run. *Plain TCP* moves the coded design's bytes with no other work. Each cell is
one burst, in seconds, unless it lists two.

| Run | Nodes | Uploads | Plain TCP | Coded before the receipt | Full copies |
|---|---|---|---|---|---|
| A | 3 | 72 | 12.5 | 11.7 (491 MB/s) | 15.0 |
| A | 7 | 140 | 15.3 | 14.6 (766 MB/s) | 26.9 |
| A | 5 | 100 | over 17 | over 18 | 17.5 |
| B | 5 | 100 | 25.7 | 18.3, 17.8 | 23.0 |
| A | 5, 1 down | 60 | | 10.3 | 16.5 |
| B | 5, 2 down | 48 | | 17.4 | The same writes |
| B | 3, 1 down | 32 | | 14.1 | The same writes |

"Over" means that the burst did not end within its time slot. It happened to plain TCP as well, so run B repeated that row.

Coding after publication takes in a burst exactly as full copies do. It then reads and writes every blob again, the nodes
without a copy fetch it whole, and the disks must hold the full copies meanwhile. It ends at the same size as coding before
the receipt, and won nowhere.

The wrong guess was that 3 nodes should keep full copies, since both designs send one payload's worth of bytes. Coding was 22%
faster there too; the likely cause is that each upload uses both links of its node. With all 3 nodes on one 8-core machine (36
uploads, three alternating runs) there is no clear winner, but coding writes a quarter less to the shared disk:

| | Coded | Full copies |
|---|---|---|
| No TLS: seconds | 2.38, 2.42, 2.57 | 2.62, 3.10, 2.60 |
| No TLS: core-seconds an upload | 0.32, 0.33, 0.36 | 0.27, 0.32, 0.27 |
| TLS: seconds | 6.12, 4.88, 5.17 | 3.68, 5.60, 4.01 |
| TLS: core-seconds an upload | 0.70, 0.64, 0.69 | 0.51, 0.74, 0.57 |

Coding before the receipt is the default for every node count. The other two remain as `redundancy` values.

## Scaling

A node receives `(1 + 2f/(f + 1))/n` of the bytes: 0.667 on 3 nodes and 0.357 on 7, so equal links allow at most 1.87x. In run A,
7 nodes took in 1.56x as much as 3, and plain TCP 1.60x. Five of the seven nodes had their bytes after 11.6 s and two after 15.3 s,
and every stripe needs every node.

Preallocating each piece looked free, and failed at scale: 1,000 uploads reserved their 20 GB a node in the first second, the
working copies needed more than the 3.8 GB left, and uploads got `storage_full`. Pieces now grow as they are written.

## Not built: sending each stripe to the node that sums it

It would remove the reduction at publication, which moves about 160 MB a node once a round. But the audit, the rotation and
the gates need the whole delta on one node before any of it may be added, so accepted deltas would cross the network a second
time: `(n - 1)/n` more bytes for each delta, on the resource that limits a burst.
