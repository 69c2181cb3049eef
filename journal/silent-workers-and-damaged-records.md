# Four local faults

## A silent API worker

With one of six API workers paused and a deadline of 10 s, one of three sites missed the round: its long poll stayed on that worker for 28 s, while the other worker answered its probes.
The worker's event loop now writes a heartbeat to a pipe, and the supervisor kills it after 3 s of silence. The same script then accepted 3 of 3 sites in three rounds.

A plain timeout would kill workers on a saturated machine, where a restart adds load. So silence counts a twentieth while the process is runnable, waits for the disk or uses CPU time, and the timeout doubles while silences recur.
The supervisor counts its own polls and not the clock, so a pause of the whole node kills nothing. The workers' existing reports go to the core worker, which can be down itself, so they were not used.

## A damaged record on a single node

One changed byte made every backup fail, while the node kept publishing and said that nothing was lost. The error assumed another replica.
Exiting would have made the loss certain. The supervisor now checks all records every five minutes and after any damaged read, and rebuilds from the `changes` table, the reports and the member records.
Any other damage stops the openings and shows in the status. A check takes 10 to 15 ms for 1,000 records of 600 bytes, and 0.7 to 1.1 s for 100,000 (three runs each, at a load of 37).
The pool log also has the members and settings, but encrypted, and the supervisor holds no data key; a restore brings those back.

All nodes stop for an upgrade, so a store now gets its checksums at that start. Deleting the three-stage rollout removed 192 lines.

## An opening that missed a member change

The opening compared the state and the settings, but not the members. It now compares one key that each member write changes. A site's own key rotation does not change it, or that site could delay every opening.

## A reissue during an audit

The site could no longer answer, which was an offense. Writing the verdict in the member's transaction would have made it depend on up to 500 slots, which their sites can change.
That transaction instead records the round, and a timeout in that round becomes `key_withdrawn`. A site's own rotation records nothing, since it would give a forger a free attempt.

The opener's extra read shifted the deterministic simulator's draws, and seed 863 then showed an existing limit: a node's link that delays one reply for a whole challenge timeout looks like a slow site.
