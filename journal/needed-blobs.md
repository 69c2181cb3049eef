# Which blobs are needed, and when one is lost

## The problem

Testers of 0.5.0 lost reference deltas in ten ways. A reference is a payload of an earlier round that fills an absent site's share, so it outlives its own round's retention and eviction.
Five places each had their own rule for it, and only deletion had a right one. Six other places decided whether a blob was lost, each by another list of exceptions.

## Needed blobs

`RetentionWindow` is the newest expired round and the references that the later rounds read. One report gives both, because a reference only moves forward. So a window cannot advance without its references,
and the default window, which needs everything, is what a node has when it knows nothing. Maintenance holds two: the one by which it may delete, and the one of the shortest retention that has ever applied,
by which it counts losses. An export copies `list_replayed_blobs` of each round, and a test requires that those of expired rounds are exactly the window's references.

| Option for an unreadable oldest report | Why not |
|---|---|
| Use the next report if this one is absent | A node with a wrong archive also finds it absent, and would delete what the others need. Waiting costs one round, after which the window has moved. |
| Store the references in the metadata | A second copy of what the report says, which a recovery would have to keep equal |
| Stop all maintenance | Repair of the report itself needs it |

## Present, absent or unknown

`find_blob` returns the content, returns `None`, or raises. The first draft returned an enum of three values, but an exception is the only form that a caller cannot take for `False`.
A recovery that looks for blobs which the nodes may never have had accepts a majority without any piece. Otherwise a node that is down would block every restore.

| Option for an unknown reference | Result |
|---|---|
| Omit it and delete the share (0.5.0) | The revision shows the site's offset, for good. |
| Omit it for one round | Shows the same offset, and needs a new rule of the format |
| Wait (chosen) | Costs time only. The references stay on the nodes, so no minority and no archive outage causes it. |

A round can still wait in three cases: the disks lacked room, so that the references were evicted, and the archive is unreachable; a reference is really lost while a node is down; or its only copy has a lasting read error.
The status then has a notice. Keeping the references on full disks too would have stopped pools whose disks hold exactly one round. For the same reason a restore does not place archived references,
although the first version did, and two tests of a restore's size failed.

## Repair

Repair needed a strict order and concurrency. Three nodes and two sites with a tiny model shared four cores with other tests, so these times are upper bounds, each from one run.

| Round trip | Rounds | Meanwhile | 0.5.0 | Now |
|---|---|---|---|---|
| 100 ms | 100 | Paused | Unfinished after 540 s; 408 s without the scrubber | All shards within 64 s, and the margin within 126 s |
| 250 ms | 60 | 10 rounds ran | Not run | All shards after 135 s |
| 250 ms | 250 | 26 rounds ran | Not run | All shards after 341 s |

At 250 ms (`benchmarks/cases/references/repair_time.py`), the first shards arrived 55 s after the node's start. From then on, 14 rounds were repaired every 15 s, at the same rate for the newest and the oldest.
[The bug's entry](bugs/repair-misses-old-rounds.md) has a run of 2,500 rounds. Two readings of `pool status` after the last shard, each of which took over 30 s, still allowed no failure, and a third failed.
In the run of 60 rounds, no sample in the 40 s after the last shard had all three nodes report a complete repair, so the script exits with 1. The cause is not established. A healthy node repeats a failed check
only after up to 60 s, and each new round waits for the current pass, which the throttle stretches to 15 s. So the data is safe again in linear time, but [the margin's return](bugs/margin-after-short-fault.md) under continuous rounds is open.

## Costs

No stored format changed. The peer protocol's reply has one more field, and the metadata one record for display. One payload for each site with a share stays on the nodes beside an archive.
A corrupt piece costs a read of its disk, during which no margin is reported.
