# A delta goes to the regions that check it

## Problem

A site used the node at its roster index, wherever that was, and the node gave a shard to every node. So each step waited for the most distant region, and each checking region fetched its missing shard across a link again.
Downloads crossed a link once for each site.

## Where the pieces go

Times the delta's size, by arithmetic, for a site in a checking region:

| Nodes | Design | Across regions | Stored | A write waits for |
|---|---|---|---|---|
| 2 + 2 + 1 | Thirds on all five | 1 + 0.33 or 0.67 for the reads | 1.67 | The third region |
| | **Halves on the four checking nodes** | 1 | 2 | The other checking region |
| | The same, recoded after the round | 2, since the third region reads the whole blob | 1.67 | |
| 1 + 1 + 1 | Halves on all three | 1.5 | 1.5 | The third region |
| | **Full copies on the two checking nodes** | 1 | 2 | The other checking region |

The invariant is unchanged: `k + f` nodes have a piece. The price is a fifth or a third more disk for as long as the nodes keep the round, none of it in the third region. With a long retention and no archive,
recoding would be the cheaper choice; that has no setting. In one data centre nothing changes, except that small answers go to the checking nodes, which then read them locally.

A slow upload is mirrored while it arrives. Between regions of one node the mirror crossed too, so its holder now builds its full copy from it, and checks the hash.
`tests/storage/blobs/test_regional_placement.py` counts the bytes: 1.0 times the size for a prompt upload, and under 1.25 for a mirrored one.

## Which node a site uses

We expected the nearest node to be the best. For a site in the third region it is not: that node sends the delta to both checking regions, one of them over the slowest link, and each of the four steps waits for it.
So a site uploads to the nearest checking node, and downloads from the nearest of all.

`benchmarks/workloads/regions/burst.toml` with real TCP, on 3 saturated cores. One run each, not alternated; a cell has rounds 2 and 3.

| Design | 6 `small` sites: `round_s` | `upload_s` | MB across regions | 9 `full` sites: `round_s` | `upload_s` | MB across regions |
|---|---|---|---|---|---|---|
| Any node, pieces everywhere | 5.9, 5.5 | 1.5, 1.5 | 25, 26 | 7.5, 7.3 | 1.6, 1.6 | 196, 264 |
| The nearest node, regional pieces, the pipelined pin | 4.8, 4.8 | 1.0, 0.8 | 19, 19 | | | |
| **Uploads to the nearest checking node** | 3.8, 4.1 | 0.7, 0.7 | 19, 19 | 6.9, 6.8 | 1.0, 1.0 | 99, 99 |

The `full` rounds were limited by the cores. Their deltas need 71 of the 99 MB: six cross once, and the third region's three cross twice. The first round, with the genesis, moved 103 MB against 680.

## An upload that is cut

Six `full` sites at 3 Mbit/s, with a node killed after 90% of the bytes: its two sites resumed on other nodes, and sent 1.8% and 3.1% of their payloads twice (one run).
If a whole region is lost, the mirror is lost with it, and the upload starts again.

## Wrong guesses

- We took a measured round trip of 20 ms for proof of distance. A fault test then looped for 48 rounds without its site reaching node 0. We did not reproduce that, but found that a starting node on a busy machine
  can measure as much, and that a client kept the resulting ranking for good. Now only named regions count, and a client forgets its ranking when the pool stops naming checking nodes.
- "Keep a write that takes at most twice the size" also matched a finished recoding, whose full copies were then never deleted. A kept write must leave out a node.
- Readers were to prefer their region by the order of the replies. That holds only while nothing queues, so they rank by the round trip.
- Ranks modulo the node count put all sites of a region on one node, if the sites alternate between two regions. Fractions of the golden ratio are even for any step.
