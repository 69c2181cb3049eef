# Rollbacks in the deterministic simulator

## The problem

The [bounded model](witness-quorums.md) checks the quorum rules, and none of the code that applies them. A test on real processes takes about 15 s for one order of events. The simulator ran the real
round logic in 0.4 core-seconds a schedule, but its checker assumed one history, and its metadata store could not go back.

## What was built

`tests/deterministic/recovery/` runs the real log, recovery procedure, API routes, `Witness` and restore records on 1, 3 or 5 nodes with 1 to 4 sites. A seed draws one or two outages of all nodes. In each, any
subset of the nodes is rolled back or wiped, or a backup is restored. Each site is online, misses what the nodes lose, misses the recovery, or stays away until a discontinuity. One site of four can lose its log without saying so. The
administrator revokes, enrolls and changes the quorum between the snapshot and the outage, and half of the second outages interrupt the first recovery.

A second checker was simpler than teaching the first one about rollbacks. It remembers every entry and revision that was final in *any* run, and every revocation that a command reported as final, and requires them of each
serving state. A receipt must end in a verdict or a lost round, unless its site was away. A schedule costs about 0.7 core-seconds.

With R lowered to n − W, 9 of the first 100 seeds fork. The suite keeps that mutation.

## What it found

| Finding | Rate | Change |
|---|---|---|
| Two of three nodes return from snapshots, and the current node's metadata wins. Its slots name payloads that no node has, so the round could never publish. | 3 of 500 | Before: stuck until `pool abort`. After: `node/recovery/lost_payloads.py` aborts it. Reading all payloads in each recovery would have let the sites upload again, but would delay every ordinary restart. |
| My first fix missed a round that was already closed at the restart, since it watched only the round's state. | 1 of 150 | It now starts when the pool resumes. |
| `pool revoke` on a recovering pool said that the sites had stored the change. The nodes hold it outside the log, and the *old* log was final. | 9 of about 650 | Before: `return witness.log.final_index >= index`. After: `Durability.NODES` while the pool recovers, or if the epoch changes during the wait. |

The last one is a wrong assurance that no model of the quorums could show. Porting the restore tests found another of that kind: a revert that a recovering pool refused was recorded as started, and its repetition took a recovered revision for its result.

Two early "losses" were the simulator's own: my first stand-in for a restore kept a closed round without its slots, which no backup has. It now calls `build_initial_records`.

## 20,000 schedules

No schedule forked, and 6 reported another violation. `python -m tests.deterministic trace SEED` repeats one.

| Seeds | Violation | Cause |
|---|---|---|
| 500005413, 500008320, 500009562, 500019449 | The report omits a delta that has a receipt. | Each stalls a node's metadata during the recovery. In the first, which I traced, the witness's long poll waits for that node to store its reply, so the site learns the new epoch after the simulator's deadline of 3 s and does not upload again. |
| 500003375, 500003560 | A command fails with `NOT_FOUND`. | A restore loses the configuration between its upload and the change of the settings. |

The poll now ends when the pool resumes, even while its reply is being stored, and the first four seeds pass with only that change. A change of the settings now uploads again after `NOT_FOUND`.
Any change of the code moves a seed's timing, so `test_scripted_outages.py` forces both orders of events instead.

## The chain went backward, and the checker could not see it

A test on real processes listed revisions 0 and 1 directly after `pool reconcile` had reported revision 2. A site learns that an entry is final only with the next entry, so a recovery often adopts a head without knowing that it was served.
The nodes withheld it until W sites had acknowledged the new epoch, and meanwhile answered with the revision before it. During the recovery itself they listed the chain of their old disks.

The checker looked at the metadata and at sites, which remember their head. It had no client without state. With one that reads the head, the revisions or the results at each change of the mode, 53 of 100 schedules failed.

| Option | Result |
|---|---|
| `pool reconcile` waits for the acknowledgments | Repairs the test, and no other client |
| Treat each recovered head as final | The nodes would sign a revision that only one site holds, and that a second recovery can replace |
| **The three reads are `unavailable` until the head is final again** | Chosen. R is at least W, so the sites that have just promised suffice. A head that a discontinuity keeps is final at once, since the root key has signed its hash. |

The price is that `replay` and `pool export` need a finished recovery. Six tests had relied on reading a recovering pool.

## 3,600 later schedules

With that reader, and with blobs that reach only a majority before a rollback, 3,000 schedules had no fork and two other violations. One was the [lost outcome](recovery-limits.md#fixed).
In the other, the stand-in for a backup had one region's signature, which no real backup has. Both seeds pass with their fixes, and 600 further schedules had no violation. With R lowered to n − W, the fourth seed forks.

## What it does not cover

- etcd is one store, so no two runs of the nodes are live at once. Only the model has that. Founding and the guard against a minority of old disks are outside it too.
- The first round's report is assumed to be on every node once a second round has ended.
- The sites repeat their round as `SiteClient` does, but are not that class. `tests/site/test_witness.py` and `tests/node/cluster/` run the real one.
- No snapshot from before a discontinuity starts after it, and an administrator's command has always seen the first appointment. Both are [known limits](recovery-limits.md).

## With signed administration

Of 850 schedules, one [stalled on the new check of the carryover](signed-administration.md#wrong-guesses), and none forked. After its fix, 900 others had no violation, and R lowered to n − W still forks at the fourth seed.

With the real commands, three nodes and one site on real logs, on three loaded cores: the pool served 5.7 to 7.1 s after a restart of all nodes, and 4.4 to 4.7 s after a second node's restart while the third was down (three runs each).

## 20,000 schedules on the release's recovery

On c324af85, `python -m tests.deterministic search 20000 --profile recovery --first-seed 100000` had no fork, no silent loss and one stall. My first attempt reported no violation in 0 s: its first seed lay outside the profile,
so it ran nothing. The search now refuses that.

In the stall (seed 500107777), a restore lacked the best revision's weights and chose an earlier revision. A second restore, before any round had opened, had those weights again. The regions then took the earlier choice for a host's forgery,
and opened no round, with a message that names `pool adopt`. Accepting it would let one host move the best revision back, since the loss of weights leaves no signed trace. It stays a known issue.

**A second 20,000 were not clean.** They ran from `--first-seed 200000` on the code of 843d17c5. So one clean series says little about events that occur once in 10,000 schedules. Except for the known stall, each revokes the pool's only site:

| Seeds | Violation | Outcome |
|---|---|---|
| 500200492, 500212461 | Directly after the recovery, a reader got the revision before a final one | Fixed. A recovered head was withheld only if the pool still had sites as witnesses. It now is if the pool ever had any. |
| 500212101 | A fork of the log, though of no revision: the entry that appointed a new site was replaced | [Inherent](recovery-limits.md#inherent), like disks from before the first sites: only the administrator witnessed that log, and answered before the new site had uploaded its own. The manual said that an online site suffices, which was wrong. It has an expected failure. |
| 500207020 | The stall above | Open |
| 500202592 | A returning site's promise began another recovery, which waited for the administrator | As documented for a pool without sites. The simulated administrator runs no further command. |

## 1,200 schedules without the steps that excused a rotation's stall

These ran with `--profile recovery` after [those steps](bugs/abandoned-rotation-locks-site-out.md) were deleted. None forked or read backward. They are far from three searches of 20,000, and none ran after the last fix.

| First seed | Count | Commit | Violations |
|---|---|---|---|
| 500900000 | 400 | 13be286e | Three stalls and one locked-out site, all after a rotation. The four seeds pass since a repeated rotation takes a new key, and the simulated site completes an interrupted one as the real site does. |
| 500901000 | 400 | 345a319a | None |
| 500901400 | 400 | fdc04c06 | [One crash](bugs/abandoned-best-revision-crashes-recovery.md) |

## The violations of the last searches

| Schedules | First seed | Count | Commits | Violations |
|---|---|---|---|---|
| Recovery | 500910000 | 1,500 | 56e1ecb4 | None |
| Recovery | 500920000 | 7,000 | 4d4aecf7 to 2aa54773, the newest for each 1,000 | The three below |
| Regions | 250031000 | 2,000 | 18fe1714 | [One false accusation](bugs/repeated-plan-names-partner.md) |
| Recovery | 500960000 | 1,500 | cce78096, before its last rebase | None |
| Regions | 250100000 | 7,000 | 4d4aecf7 to 2aa54773 | None |
| Rounds | 41000 | 6,000 | 18fe1714 | None |
| Recovery | 501000000 | 18,000 | d548ad6f to d08cafaa, the newest for each 2,000; the last 2,000 again on 73659cb0 | None |
| Regions | 250200000 | 4,000 | d548ad6f | None |
| Regions | 250300000 | 6,000 | dafce135 to 43b4c509 | [One false accusation](bugs/unproven-node-named-as-wrong.md), since fixed |
| Regions | 250400000 | 20,000 | 8ba9cc09 | Four [steps of the wall clock](bugs/clock-step-holds-requests.md), and two [partners named as wrong](bugs/unproven-node-named-as-wrong.md); all open |

A recovery schedule takes about 2 core-seconds, so three searches of 20,000 need about 35 core-hours. They have not run.

No violation was a fork, a backward read or a loss.

| Seed | Violation | Cause | Outcome |
|---|---|---|---|
| 500921763 | An enrollment fails with `conflict`. | The request committed and its reply was lost. A concurrent command reissued that site, and the pool refused the retry, which would have brought the replaced key back. | The pool is right. The simulated command accepts that one refusal, and only if the pool has the key of another enrollment of that name. |
| 500922149 | No round opens after a discontinuity. | It abandoned logged revisions in a pool of three regions. `pool reconcile` then asks for `pool adopt`, which the simulated administrator never ran. | It now does, through the real route: once, directly after its discontinuity, and only on the condition on which the command prints that advice. Any other blocked opening is still a violation. The test of seed 500901725 no longer accepts a stall. |
| 500923092 | The pool does not resume. | [A promise outlives the only log of its era](bugs/promise-outlives-its-era.md). | Fixed in the nodes. The simulator is unchanged. |
