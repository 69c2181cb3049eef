# A majority that resumes from memory snapshots runs no recovery

**ID:** `known 7` of 0.5.0. It is fixed from the moment at which the nodes' clocks are corrected.

**Found by:** the developers; a model that read the journal listed it again.

**How it showed.** It serves its old head until a site with a later log connects.

**Cause.** Only a start began a recovery.

**Fix.** Each API worker compares its wall clock with its monotonic one, every second and before every request. If the wall clock has gained over 10 s, it stores the interval under `log/suspensions/`, and holds its requests for up to 2 s.
Once the intervals of a majority overlap, the pool begins a recovery. A minority's jump changes nothing else.
My first version stalled seed 415: a majority's clocks went back an hour and returned, and the recovery then waited for an administrator. A jump that only undoes a backward one no longer counts.

| Option | Why it lost |
|---|---|
| A suspended node restarts itself | Clocks are corrected at different times. Each node would rejoin the other two as a live majority, and none would begin a recovery. |
| Any one node begins the recovery | One wrong clock, or one migrated VM, would stop a healthy pool until two thirds of the sites answer. |
| Serve the head only while witnesses have polled lately | Without a corrected clock, the snapshot's polls look recent. And no auditor could read a pool whose sites are off. |
| The VM generation ID | A process without privileges cannot read it, and I had no hypervisor to test it on. |

**Cost.** Two clock reads for each request. A single node whose machine has slept, or a majority whose clocks step forward together by over 10 s, now waits for its sites as after a restart, and after an hour for its administrators.

**Open.** Until its clock is corrected, a resumed node has exactly the state and the inputs that it had at the snapshot, when serving was right. Only asking R sites before every reply would tell the two apart. That wait would close it, and was not attempted:
each read of the head would need a fresh answer of two thirds of the sites, so that no pool could be read, backed up or audited while a third of them is off.
A hypervisor that sets the guest's clock on resumption leaves no such interval, and NTP one of its polls.

**Test.** In `tests/deterministic/recovery/test_scripted_outages.py`, `test_majority_whose_clocks_show_a_suspension_serves_no_head_before_a_recovery`. `test_nodes_from_memory_snapshots_serve_no_old_head`, in which no clock jumps, is the expected failure. No real VM was tried.
