# Updates and snapshots

## Problem

Each node kept the weights of every revision, and retention never deleted them. That is 7.9 GB a day for `full`, and 116 GB for `large`. The archive and each backup had them too.
Yet a revision's weights are defined as its base's plus its update, which is about a fourteenth of their size, and which the nodes already kept for the sites.

The write also sat on the path of each publication. It took 55 to 83 ms for `full` here, after 15 ms of hashing.

## Options

| Decision | Option | Result |
|---|---|---|
| What is stored | Compressed weights | Not built. The low 12 bits of a Q24 weight are noise, so no code reaches an eighth. |
| | A manifest of deduplicated chunks | Not built. Each update changes every chunk. |
| | **Updates, and a snapshot now and then** | Chosen. No record changes, since a revision already names both blobs. |
| The interval | 16 | 1/14 + 1/16 is 1/7.5, which misses the goal of an eighth |
| | **32** | 1/10.5 measured. A site that catches up uses the same limit. |
| | 64 | About 1/12, for twice the time of a rebuild |
| Which revision is a snapshot | Each multiple of the interval | Reverts that jump over the multiples make a chain of any length |
| | **One whose base lies before its interval** | The same for a linear chain, and at most 31 updates after any reverts |
| Who rebuilds | Each reader | Six commands, the recovery and users' programs download weights by their hash |
| | **The blob store, when no node has the blob** | Only the backup and the recovery of unknown revisions needed a change |

## When a node may delete

The first idea was an induction: the base was safe when the round ran, so the weights are safe once the update is. It fails after a restore. The sites then supply the weights of revision 20, the archive may have
update 20 and not update 15, and deleting those weights would lose every revision up to the next snapshot. So a node looks for each source, and deletes only if it finds all.

That was still wrong. If the metadata is older than the blobs, the updates of the lost rounds are on the disk, but their placeholder reports do not name them, and collection deletes them a moment after they have served as evidence.
So weights after a lost round stay until the next snapshot. That costs at most 31 models, once for each restore.

Rebuilding each revision before its deletion would be the strongest evidence. It costs 16 updates on average for each round and node, and two regions and each copying node have already compared that sum with the hash.

Weights that are in use stay under repair. With an archive, their sources are evicted, and the next round must not depend on the archive.

## The write after the publication

A publication now waits only for the hash of the weights, unless they are a snapshot. A node that loses power before the write ends rebuilds them from its base. That moved two problems to `large`, whose write takes seconds:

- A site asked for the head before its file existed, and the API worker rebuilt 1.2 GB in memory. A download now waits for a write in progress, and so does the repair, which would otherwise fetch the weights from another region.
- Three nodes on one disk each flushed 1.2 GB at once, and etcd lost its quorum for 2 s in one round of two. A piece is now flushed every 96 MB. The cause is inferred, and the gain was not measured.

Not writing them at all was the simplest design. But then the maintenance worker and the next round each rebuild them, and the first node to finish is the only holder, from which the others repair across regions.

## Measurements

`python -m benchmarks.storage.stored_revisions`, with one node and 3 sites of 4 steps, on 3 cores of a busy machine. One run.

| 96 revisions of `full` | MB | Share of all weights and updates |
|---|---|---|
| On the node, with the base and best weights in use | 966 | 1/8.7 |
| In a backup, which is also what each further day adds | 802 | 1/10.5 |

`model export` of revision 31, the longest chain, took 2.4 s, and that of the head 3.8 s: the load of the machine hides the rebuild. The gain in `publish_s` alone was not measured.

| Command on `large`, 4 rounds of 2 sites | Wall s | Peak RSS, GB |
|---|---|---|
| `model export` of the head; of a rebuilt revision | 9.4; 13.5 | 6.1 |
| `replay` of the live pool; of a bundle of 2 rounds | 47; 22 | 7.4; 7.3 |
| `pool export`; `pool backup` | 13; 6.4 | 0.1 |
| `pool restore` | 4.1 | 1.3 |

A replay first took 3.0 to 4.4 GB in each of its worker processes. Above 256 MiB of weights it now evaluates two deltas at a time in threads, and caches only the round's own weights: 8.6 GB in all.
Freeing the sum of the fills before the new weights are computed gave the figure above. A backup streams each blob to its file. A repair holds one blob; it was not run on `large`.
