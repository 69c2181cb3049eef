# The independent check of the promises

The simulator's checker shares its encoding, hashes and assumptions with the nodes. `benchmarks/promise_check` is written
separately, from `docs/formats`. From the product it imports the workload, to learn which site has which behavior, the generator of
synthetic logs, the VRF, and the TLS transport into which it injects wrong bytes. `tests/system/test_promise_check.py` runs `workloads/short.toml`, the check and the mutations.

```sh
python -m benchmarks.promise_check suite run                       # Seven campaigns on 1, 3, 5 and 7 nodes
python -m benchmarks.promise_check campaign run --node-count 5 --seed 11           # Random episodes
python -m benchmarks.promise_check campaign run --steps "kill:a round pieces heal" # steps.py has the syntax
python -m benchmarks.promise_check scenario members run            # Or momentum, rosters, mistakes

coframe simulate benchmarks/promise_check/workloads/local-faults.toml -o run --keep-pool
python -m benchmarks.promise_check check run
python -m benchmarks.promise_check mutate run    # 32 changes to the record, at least one for each check
```

On separate machines, run `inventory` on each node and pass the files to `check --inventory`. If a majority was down, add `--outages`.

A campaign gives each node a network namespace, and runs its steps while eight simulated sites submit without pauses; two of them forge. It then downloads
the history and every blob with its own client, reads the pieces on the disks, and runs every `check_` function and `coframe replay`. A step that waits 180 s for a round or a repair fails the campaign.
With `--site-programs`, three `coframe site run` take the simulated sites' role, and a thread records heads and receipts.

The sections on earlier releases name commands that are gone. `restarts`, `resizing`, `links`, `pairs` and `rollbacks` are steps now. `upgrade` mixed two releases
in one pool, which 0.5.0 refuses; `tests/release/` covers the upgrade. `margins` has no successor.

## What is promised, and what checks it

The sources are the brief, the design's invariants and the manual of 0.5.0. Names with `check_` run on the record of each campaign with simulated sites; the others are steps or scenarios.

| Promise | Source | Check |
|---|---|---|
| A receipt's delta gets a verdict in its round's report, and the same receipt is returned for ever | Guarantee 1, api.md | `check_receipts` |
| Its bytes and its answers are still there after the faults | Guarantee 1 | `check_saved_bytes`: BLAKE3 of every blob, from a random node |
| They survive any minority, also after a repair or a change of the nodes | Guarantee 1, storage.md | `check_redundancy`: verifies each piece on each disk, and tries every majority |
| So do writes that were made while nodes were down or slow | storage.md | `pieces`; `end-faults empty-disk:...` |
| A restarting node is not a lost disk, and the pool recovers unaided | Guarantee 1, operations.md | `interrupt-rejoin`, `interrupt-founding`, `rolling-restart` |
| A node with an old or empty disk catches up before it answers | Design | `old-disk`, `empty-disk`, with `check_order` and `check_receipts` |
| A restart of all nodes resumes without a command, and keeps every receipt | recovery.md | `restart`, also at each crash point of a round |
| One chain; nobody ever sees another revision, round record or result | Guarantee 2 | `check_chain` |
| No client moves backward, and a node that is behind does not answer | Guarantee 2 | `check_order`: also compares each head with all replies that preceded its request |
| After a rollback or a restore, the runbook resumes the same chain. Only rounds after the snapshot are lost, a replaced key stays refused, and no site is penalized. | Guarantee 2, recovery.md | `rollback`, `rollback-majority`, `restore`, `trust-disk`; `check_lost_rounds`; `check` with site programs |
| A restore keeps revocations, suspensions and the configuration, and no site can read the pool log | recovery.md, pool-log.md | `rosters` |
| A revision is a function of its accepted commitments; each site counts once; nothing stale counts | Guarantee 3 | `check_revisions` for the list and the update, and `coframe replay` for the sum |
| A result commits to its report's entries, and a record to the gates' history | proofs.md | `check_summaries` |
| The base, the best revision and the momentum follow from the previous report | aggregation.md | `check_succession`, `momentum` |
| Eviction, retention and backups keep what the next round needs | storage.md | `momentum` |
| Forgeries and excessive residuals are refused with a reason, and no verdict changes | Guarantee 4 | `check_refusals` |
| No retry or failover gives a second challenge | Design | `check_challenges`: derives each seed from the released secret |
| A failed audit suspends the site | administration.md | `check_suspensions` |
| No revision below quorum, and no skip with one; the default is half of the roster | Guarantee 5 | `check_quorum`, `rosters` |
| No private row leaves a site | Guarantee 6 | `check_privacy`: one canary for each site, in all of its blobs |
| No reply to a site names another site or its key. No site reads another's blobs, a report, a roster, events or withheld episodes. | Guarantee 6, access.md | `check_anonymity`; `readers`: on each node, under other kinds and rounds, and with `Range` |
| Everything is signed by a key that the root has certified | keys.md | `check_signatures`: follows the trust chain from the pool's ID |
| Two regions sign each revision, record and result | Guarantee 7 | `check_regions` |
| One region's wrong results change no revision, and no correct node is named | Guarantee 7, verdicts.md | `wrong-sum`, `wrong-verdicts`, also while a second region is lost; `check_inclusion`, `coframe replay`, `heal` |
| One region's keys change no site's model | Guarantee 7 | `stolen-region`: a mock node signs with them. With a second region's key, the same mock node must make the site advance. |
| A site's replay fails if its delta is left out, reweighted or penalized, or an auditor signed another head | access.md | `members` |
| A live node with wrong bytes or errors costs no more than a crashed one | Design | `wrong-reads`, `-writes`, `-sends`, `-receives`, `-messages`; `read-errors`, `write-errors`; `corrupt-blobs`, `corrupt-metadata` |
| A lost, paused, slow or isolated minority or region costs no round, and no honest site its slot | timing.md | `kill`, `pause`, `partition`, `slow-link` (0.1 MB/s), `lossy-link` (3%), `distant-regions.toml`; `check_inclusion` |
| Rotations and revocations of keys miss no round | keys.md | `rotate-...`, `revoke-key` |
| The nodes change between rounds, and survive a minority of the smaller size | operations.md | `grow`, `shrink`, `interrupt-grow`, `interrupt-shrink`, `replace-node`, `move-node` |
| With a healthy majority, openings are at most 1.1 intervals apart | timing.md | `check_schedule`, on `double-faults.toml` and `default-schedule.toml` |
| An aborted round publishes nothing; a revoked member's key is refused | timing.md, administration.md | `members` |
| A wrong value in a command changes no key or setting | operations.md | `mistakes` |

The audit, the alignment and the sum are recomputed only by the product's own replay, and a canary finds a verbatim row but not a
transformed one. These promises have no check here:

- That no frame can be decoded from a delta, that no part of a revision can be attributed to a site, the site's disclosure limits, and the audit's detection rates.
- Two regions' signatures on the heads of the pool log, which the sites' history does not record.
- Suspensions for timeouts, the coalition penalties, organizations and approvals.
- An archive in S3, a new node authority, wrong clocks, the failure margin that `pool status` states, and the upgrade.
- The limits in api.md and the bounds on memory.

## Release 0.6.0

A model that wrote none of the code ran these on `8ba9cc09`, once each with seed 60417, two at a time on 6 cores of a machine with load averages of 30 to 140. The harness is another model's, and is not in the repository.
It records the requests and replies of four site daemons, six simulated sites (two forge) and an auditor, and checks them without the product's code. Meanwhile daemons are killed, mostly in their audits, and an administrator revokes, reverts, aborts, rotates keys and backs up.
Each pool has three regions. No run forked the chain, moved a head backward, accepted a forgery, suspended an honest site or lost a delta to a minority's fault.

| Nodes | Faults | Rounds | Receipts | Requests | Result |
|---|---|---|---|---|---|
| 3, 60 ms apart | 7: all nodes separated, paused or full; a majority's restart; one node paused or full; a lost region | 24 | 191 | 11,296 | Passed |
| 7, with an archive and a retention of 12 rounds | 12, of minorities: killed, stopped, paused or isolated; a paused worker, a blocked port, a memory limit, a lost region; full, empty, corrupt and old disks | 77 | 611 | 30,119 | Passed |
| 5 | 7: four rollbacks of all nodes, of which one was interrupted and one had snapshots of two ages; a minority's old disks and crash; a restart of all | 31 | 251 | 16,693 | **3 violations** |
| 5 | 7 that the others had not drawn: cut, one-way and flapping links, a cut with a crash, a killed worker, a capacity limit, an interrupted recovery | 42 | 339 | 12,953 | Passed |

**The violations** are one [known loss](bugs/restore-loses-newest-round.md). All nodes were rolled back 0.2 s after serving round 3's outcome, before any site had its copy. The revision stayed, but the round read `round_lost` with its 8 receipts,
its result had two versions, and the replay from round 1 failed on that round alone. The checker permits 8 more receipts that a rollback erased: their round was aborted during the recovery, with no delta uploaded again.

**Cases.** Five cases for bugs of this round passed: three on deltas after a majority's rollback, and two on late audits. The sixth aims at that known loss, and showed it in both of its runs.

**A new bug, open.** In both of those runs, two of the four daemons then retried `invalid EntryProof: Object missing required field` until the next round ended. That round was skipped below its quorum after 60 s, and the daemons then resumed. With the failure 5 s later, neither bug showed.
From the code: a site that already has the real outcome asks for its proof, and the node builds one from the placeholder report, whose record has version 1. It has no fix and no test.

**Mutations.** The checker first reported 12 of 13 changes to the record of 7 nodes. The other change invalidated one of a head's three signatures, which left two regions, so it was no violation.
It now invalidates all but one, and all 13 are reported on each of the four records.

**The last fixes.** On `87de2bed`, the cases behind `dafce135` and `9fa647f5` passed, and their tests fail without the fixes. A rollback did not reopen a skipped round whose late audit's signatures were out.
The test that `9fa647f5` changed is as strict: it keeps its assertions, and adds the refusal.

**Not checked:** fsync and power loss, since the data was on tmpfs; restores and changes of the nodes or of their keys; the upgrade and sites of 0.5.0; a rollback of only a majority under load; a capacity limit on all nodes; wrong results, bytes in transit or clocks;
privacy and access; the API's limits; the `full` preset. Only the product's replay recomputed the audits and the sums. `benchmarks/promise_check` was no part of this check.

## Release 0.5.0

A model that wrote none of the code ran these, once each, up to three at a time on 5 cores of a machine with load averages of 50 to 320. Unless a row says otherwise, the pool has three regions.
No run forked the chain, published a wrong revision, lost a delta to a minority's fault, or let a site read another's data.

| Nodes | Faults | Commit | Rounds | Result |
|---|---|---|---|---|
| 3 | Wrong sends, receives, reads and writes; a lossy link | `482525fb` | 16 | **Failed** (35) |
| 5 to 7 | Wrong regions, a rollback, a restore, a partition, and lost disks in both changes | `482525fb`, later processes `06d4b89d` | 41 | Passed |
| 5 | Site programs: a stolen region, and a rollback to before three rotations | `482525fb` | | Passed |
| 3 | Site programs: wrong messages | `06d4b89d`; `16145c63` | | **Failed** (36); **failed** (38) |
| 1 to 3 | `1-node` of the suite | `06d4b89d`; `16145c63` | | **Stuck** (37); passed |
| 3 to 5 | `one-region` of the suite | `06d4b89d` | 11 | Passed |
| 3 | Corrupt metadata and blobs, wrong writes, disk errors, a restart; `readers` | `06d4b89d` | 17 | Passed |
| 3 | Revoked and rotated keys at crash points, a move, `--trust-disk`, a rolling restart | `1cb87024` | 17 | Passed |
| 5 to 3 | From three regions to one and back, with a revoked region | `1cb87024` | 13 | Passed with the corrected check |
| 3 | One region: a revoked key, a wrong sum, wrong bytes, a replacement | `1cb87024` | 10 | Passed |
| 3 to 5 | Wrong receives, changes of the nodes, a replacement | `1cb87024` | 23 | Passed |
| 7 | `7-nodes` of the suite | `1cb87024` | 8 | Passed |
| 5 | Distant regions with loss, and five faults | `1cb87024` | 6 | Passed with the corrected check |
| 5 | Random, seed 11 | `c5594dfd` | 22 | Stopped at lost deltas after a majority's rollback (39) |
| 3, 3, 3, 7 | Random, seeds 12 (one region), 14, 15 and 13 | `16145c63` | 15, 25, 18, 17 | Passed |
| 3 to 7 | Site programs: a restore from before a growth, and then snapshots of 5 nodes of 7 | `16145c63` | 54 | Stopped in a round that did not end (40) |
| 3 | Two rollbacks of a majority | `7abf1530` | 10 | Passed |
| 5 | Disks lost before the writes of an earlier fault were recoded | `7abf1530` | 22 | Passed |
| 3 | `rosters`; `members` and `mistakes` | `482525fb`; `7abf1530` | | Passed |
| 3 | `momentum` | `482525fb` | 18 | No violation until a 600 s limit ended it |
| 1 to 7 | The suite | `8d30619c` | | 5 of 7 passed. The other two had wrong steps, see below. |
| 3 | `rosters`; `full-preset-faults.toml` | `5738cab8` | 9; 3 | Passed |
| 1 to 7 | The suite, with the corrected steps | `e8518130` | | 7 of 7 passed, in 501 s on the 5 cores |

All 32 mutations were reported. Not run: a schedule with an interval, and a power loss. The failover times in the manual are from `cb9769ab`.

| | Fault | Effect | Outcome |
|---|---|---|---|
| 35 | One node of three flips bits in what it receives | Sites took `payload_hash_mismatch` and `unauthenticated` as final. Honest deltas were missing, and the round took 60 s, not 6. | [Fixed](faulty-receivers.md) |
| 36 | One node changes a digit in its replies | An honest site got `audit_timeout`, and a starting site exited | Fixed, as 35 |
| 37 | None: `remove-node` from 3 nodes to 1 during a round | The removed nodes lost their keys at once, but the round needed a majority of the three. It never ended, and so neither did the change. | Fixed |
| 38 | As 36, in a proof | A site saved evidence against an honest pool | Fixed, as 35. A site's `replay` still fails on a damaged extract, and must be repeated. |
| 39 | Three nodes of five return to the previous round | That round kept its report and lost 6 blobs, while `reconcile` said only that no round was lost | Inherent. The message and the manual now say so. |
| 40 | A majority returns to before the open round's uploads | The slots had receipts, so no site uploaded again, and the round did not end for two minutes | With an accepted delta, the hang was permanent, and the round is now aborted. Without a verdict it was not: on `8d30619c` the delta got `evaluation_failed` at the audits' cutoff, 135 s later, and the round published the others. |

A node without a certified key serves no site, but answers `/ready` with 200. No document promises otherwise.

Mistakes of the check itself:

- **Damage on two nodes of three.** A node reported a complete repair while it still had wrong pieces that nothing had read. The next step damaged a second node, and 3 blobs were lost. `heal` now verifies every piece on the disk.
- **Two regions out of three.** The suite gave region b disks from before a key rotation, omitted the documented `pool nodes --wait`, and then cut off region a. The pool rightly waited. `old-disk` now runs that command.
- **`readers` on a lost round** found no submission to ask for, and failed as it should. It now follows a published round.
- `check_regions` required two signatures while a pool had shrunk to one region, and `check_receipts` overlooked commitments with `?pipelined=1`.
- The forged replies of `members` signed with one node's key, and their pattern no longer matched a message with two signatures. They now have two regions' signatures, and the replay names each forgery.

## Release 0.5.0: an early check of the recovery

A reviewer who wrote none of the recovery ran these once, on 4 cores that a test suite shared, and then wrote the fixes below.
No run forked the chain, lost a receipt outside a round that reads `round_lost`, or penalized an honest site.

| Run | Nodes | Commit | Result |
|---|---|---|---|
| `make demo`; the README's pool on real logs, with replay | 1; 3 | `cd830ca9` | Passed in 65 s and 47 s |
| Rollback to before `rotate-node-key` | 1 and 3 | `cd830ca9` | **Stuck** (31) |
| Rollback to before `rotate-api-authority` | 1 | `cd830ca9` | **Unreachable** (32) |
| Rollbacks to before a rotation of the root, the data key, a site's and the administrator's key, and a revocation | 1 | `552935b8` | Resumed, but **the head moved backward** (33) |
| Two restores after rotations of four keys; a growth, and then the first node's rollback | 1 to 3 | `552935b8` | The same |
| Rollbacks to before `rotate-node-key`, also with the sites stopped meanwhile | 3 | `552935b8` with the fix of 31 | The same |
| A discontinuity whose sites return; a site's rollback; a site without its log during a rollback; rollback to before `rotate-api-authority` | 1 | `c9947fab` with the fixes of 31 to 33 | Passed |
| Rollback to before a removal | 3 to 1 | The same | Passed, with 3 nodes again. The check then took the pool for a single node, and ended. |
| Restores from before a growth and a removal; a majority's rollback | 1 to 5 | The same | Passed |
| `campaign restarts`, 8 rounds and 6 faults | 3 | `0c7f3ffa` | Passed |
| `power-failures.toml` | 3 | `6e93f88b` | Passed: 54 of 54 honest deltas accepted |
| Rollback to before `rotate-node-key` and `pool rotate-key` | 1 | `6e93f88b` | **Stuck** (34) |
| The same, after two restarts | 5 | `e7f56c7c` | Passed |
| `members`; `campaign resizing`, 7 rounds and 4 faults | 3 | `e7f56c7c` | Passed |
| A discontinuity on disks from before two rotations; a site's rollback to before three, and a restart | 1 | `e7f56c7c` | Passed |

With three sites online, a restart of all nodes resumed after 2.5 s with one node, 3.9 to 6.0 s with three (3 runs), and 8.6 and 9.2 s with five, counted from the processes' start.

Not run: `rosters`, `momentum`, `mistakes`, `upgrade`, `mutate`, the campaigns `margins`, `links` and `pairs`, and the `full` preset.
SIGKILL keeps the page cache, so no run lost a write that lacked an fsync.

| | Fault | Effect | Fix |
|---|---|---|---|
| 31 | All nodes start from snapshots from before `rotate-node-key` | Each deleted its revoked key, and offered no other because the request was rolled back too. The status advised `--abandon-sites`. The existing test ran `rotate-node-key`, which the runbook does not name. | A node offers a key if the chain certifies one that it lacks |
| 32 | The same, from before `rotate-api-authority` | No member accepts the old certificate, as intended, and the runbook had no step for it. After an earlier rotation, the snapshot's chain also overwrote a renewed key pair. | The runbook renews the certificates, and a node keeps the pair of a later authority |
| 33 | Any rollback or restore | Until the pool resumed, `GET /v1/head` returned the old disks' head: revisions 7, 2, 7. Sites ignored it, but `model export` has no state. | It is `unavailable` during a recovery |
| 34 | As 31, and the administrator's key has changed | The nodes learn that key from the log, and read the log only once that administrator has certified them | A recovering pool takes the root's chain from any key, and shows it the offered public keys. `reconcile` sends the chain first. |

`/v1/revisions` and `/v1/results` still list what the old disks have during a recovery. That is a prefix of the chain, unless a later discontinuity has abandoned it.

## Release 0.4.0

A reviewer who wrote none of the restore's fixes ran these once, on 5 cores of a shared machine at load averages of 90 to 150.

| Run | First run, on `6adfc68` | With the corrected check |
|---|---|---|
| `members` | Passed | |
| `upgrade` from 0.2.0 | **Failed**: `restore` refused the unsigned backup of 0.2.0 | Passed |
| `rosters` | **Failed**: a checkpoint's size, and a timeout in round 9 | Passed |

In all three failures the check predated a documented change. It now requires the refusal and then passes `--allow-unsigned`, and measures a checkpoint without its revision headers.
In round 9 the last site declined a quorum of 3, because it had joined at 4; the check now follows that site's advice and lowers its `min_quorum`.

The maintainers ran these on the same machine, with unchanged limits:

| Run | Commit | Result |
|---|---|---|
| `campaign links`, 7 nodes, seeds 44 and 101 to 109 | `2b5ba19` | Passed, 10 of 10 consecutive runs |
| The retry-storm, resubmission and deadline workloads, and `default-schedule` | `2b5ba19` | Passed |
| `campaign restarts` and `resizing`; `upgrade` from 0.2.0 | `1496608` | Passed |
| `campaign margins`, `momentum`, `mistakes` | `1496608` | Unknown: the output was lost |
| Floods of 12 kinds of request by one site or a stranger, on 3 nodes | `94364c1` | Passed |
| The rounds report's fault campaign: 3, 5 and 7 nodes (seeds 201 to 203), a majority (204), and its two sweeps (205, 206) | `65ae35f` | **Failed**, each only because its checker accepts format versions 1 to 3 |
| The same with [a checker that also accepts version 4](case-scripts.md): 3, 5 and 7 nodes (seeds 301 to 303), and a majority (304) | `e1ed07b` | Passed |
| Its sweeps on 3 nodes: seed 305 with `--sweep 0 --rounds 15`, and 306 with `--sweep 2 --sweep-whole-node --processes 16 --rounds 12` | `aa94038` | Passed, after a first start with too few sites for the script had failed at once |
| `campaign pairs` and `margins`; `mistakes` | `e34baf9` | Passed |
| `momentum` | `e34baf9` | **Failed**: the check predated format 4's best revision after a skipped revert |
| `momentum` with the corrected check; `members`, `rosters`; `upgrade` from 0.1.0 and 0.2.0 | `10388fd` | Passed |
| `campaign restarts` and `resizing` | `e1ce2b6` | Passed |
| `campaign links`, 7 nodes, seeds 44 and 101 to 106, at load averages of 60 to 150 | `e1ce2b6` | Five passed. **Seeds 102 and 104 failed** the schedule, with up to 56.5 and 47.4 s between openings, and accepted every honest delta. |
| `campaign links`, 7 nodes, seeds 102 and 107; `campaign upgrade` from 0.2.0; `members` | `5d56036` | Passed |
| `campaign links`, 7 nodes, seeds 44, 111 to 117, 102 and 104, at load averages of 60 to 120 | `3b8451f` | Passed, 10 of 10 consecutive runs |
| `campaign links` (seed 119), `restarts`, `resizing`, `margins`, `pairs`, and `upgrade` from 0.2.0 and 0.3.0 | `403abf0` | Passed |
| `members`, `momentum`, `rosters`, `mistakes`; `upgrade` from 0.1.0 and 0.2.0 | `403abf0` | Passed |
| The retry-storm, resubmission and deadline workloads, and `default-schedule` | `403abf0` | Passed |
| The restore campaign, 50 sequences | `403abf0` | Passed |
| The rounds report's fault campaign: 3, 5 and 7 nodes (seeds 401 to 403), and its two sweeps (405, 406) | `403abf0` | Passed, after first starts in a wrongly prepared network namespace had failed at once |
| The same with faults on a majority (404) | `403abf0` | **Failed**: one honest straggler was `late` in round 8. No receipt was lost. |

In that round, an API worker was paused from before the opening until after the deadline, and two other nodes were then cut off from the sites. The run's logs were not kept, and a repetition that kept them passed,
so the cause is unknown. The workloads `double-faults`, `local-faults` and those of the `full` preset's faults, and `mutate`, were not repeated on `403abf0`.

Both failures of `links` overlapped a test suite with [real-time priority](bugs/tests-inherit-real-time-priority.md), which is a likely cause but not a proven one. The reductions that published took at most 3.2 s.

## Release 0.3.0

A reviewer who wrote none of the code ran these on one 32-core machine, at load averages of 30 to 215, and then wrote the fixes below.
[Another entry](figures-0.3.0.md#fault-results) has the figures. No run lost a saved delta, forked the chain or showed a site another's data.

| Run | Earlier runs | Last run |
|---|---|---|
| `campaign links`, 7 nodes, seed 44 | Four of nine **failed**: one of two on `7da0bde` (findings 24, 25), one of two with their fixes (27, 28), one of two on `6114343` (29), one of three on `74e4aa5` (30) | Passed three times on `6a55cf4` |
| `campaign pairs`, 5 nodes | **Failed** on `7da0bde` (26); then passed four times | Passed on `6a55cf4` |
| `double-faults`, 5 nodes | Passed | Passed on `74e4aa5` |
| `campaign restarts`, `resizing`, `margins`, `upgrade`, 3 nodes | Passed | Passed on `6114343` |
| `members`, `rosters`, `mistakes`, `upgrade` from 0.1.0 and 0.2.0, `crash-points`, `mutate` | Passed | Passed on `6114343` |
| `momentum` | **Failed** three times through mistakes of the check; then passed | Passed on `74e4aa5` |
| `default-schedule` | Passed on `7da0bde` | Passed on `0b1bb6a`, before the fixes of 27 to 30 |
| Failover | | `74e4aa5`, three runs at a time on separate cores |

Between `6114343` and `6a55cf4`, the probes, the upload permits, the comparison of etcd's members and its log store changed. `restarts` and `mutate` passed again on `b03e602`.
`resizing`, `margins`, `upgrade`, `restarts` on 7 nodes, `double-faults`, `momentum`, `members` and `rosters` passed on `f96c357`, after which only `pool rotate-certificates` changed.
[Power loss and resizing](separate-machines.md#power-loss-and-changes-of-the-node-count) passed on separate machines. `degraded_burst.py` was not repeated. A second reader checked the changed `momentum` scenario: it
still requires exactly 8 reverts.

### Findings of the last check

All need links of 0.1 MB/s. Each fix has a test; the causes were read from the logs.

| | Fault | Effect | Fix |
|---|---|---|---|
| 24 | etcd's leader and two more nodes get slow links (finding 15 again) | No metadata for 23 s, and an honest site was `late`. The leader needed replies from all four healthy nodes to resign, and never tried. | Its supervisor counts silent nodes too, and pauses etcd. That needs no network. |
| 25 | The same | The site did not start to train, because it first waited 24 s for its checkpoint | It downloads that meanwhile |
| 26 | A lost disk and a slow link, 5 s after another slow link had ended | The reduction used the slow node and not the recovered one, and took 8 s: 44.5 s between openings. A node did not probe peers that a majority needed. | It probes all peers, and replaces a suspected one that is faster |
| 27 | As 24, with a pause of 2 s | Heartbeats that the kernel had queued outlasted the pause: no metadata for 14 s | The pause lasts until another node leads, at most 8 s |
| 28 | The same run | An answer took 26 s on a healthy node. Probably a healthy holder had failed once, and so counted as no replacement; a unit test of that state hung. | Only three failures exclude a holder |
| 29 | Three slow links | The third node was elected as slow after 21 s, because probes ran in turn. A site that downloaded from it was `late`. | The smallest probes are concurrent, and end after 2 s |
| 30 | Three slow links, just after a partition of three nodes | Two healthy nodes still voted against all their peers, so nobody was elected: 47.7 s between openings | A node that suspects a majority clears its fastest peers |

With the fix of 27, the leadership left a slow node 2 to 9 s after the fault began. One wrong fix: dropping every vote beyond a minority also dropped a new one
in favor of an outdated suspicion, and gave a gap of 43.9 s. Now only votes older than 10 s are dropped.

Left as found:

- A node counts as slow until five probes pass, and votes have no age. Findings 23, 26 and 30 all come from that state lagging behind the network, and three runs cannot show that no
  such case is left. An election from current link measurements would be simpler than these rules.
- A slow node that is not elected can direct the publication, and the others then wait for it (finding 30).
- The pause also applies to a saturated pool, once for each node and stall. Its cost there was not measured.

The RSS of a `full` node [does not leak](node-memory.md#what-still-grows).

**A mistake of the check.** `momentum` assumed that every result regresses under a weight decay of 0.9. After three halvings of the rate and two of the update, the decay is 3%,
and a result improved by the specification's rule. Clipping the deltas did not help: that decay alone is neutral. A `regression_limit` of 0.18 now stops one halving sooner, and
the scenario may take 40 rounds, not 24. It still requires the release after exactly 8 reverts.

**Changed tests** since `244c7f3` were read, and none is weaker.

- The false mixture entry: 8 of 16 forgeries are refused now, and 4 were before. The lower bound rose from 1 to 3. The upper one, which shows that the forgery is narrow, is as
  far in the tail as before. The bounds alone would not notice the loss of the repeated checks; `test_plan.py` does.
- The shedding test releases its permits in turn, since only one fits. It now also shows their order, and that the shed site gets none when all are free.
- The simulator's mutations have new seeds, and each must still be found. The tests of the audit processes went with those, and the roster copy's became the checkpoint's.

## Release 0.3.0: the first check

These ran on one 32-core machine, before the work on speed and memory. The first pass ran on
`2557a46` to `1eb428d`, at load averages of 30 to 75.

| Run of the first pass | Nodes | Faults | Honest deltas accepted | Longest gap between openings | Result |
|---|---|---|---|---|---|
| `campaign restarts`, `resizing`, `upgrade`, `margins` (kills only) | 3 | 10, 6, 6, 2 cycles | 180, 180, 195, 240: all | | Passed |
| `campaign links --seed 44` | 7 | 6 | 98 of 98 | 40.1 s of 40 | Passed |
| `campaign pairs` | 5 | 12 pairs | 154 of 154 | 41.0 s of 40 | Passed |
| `double-faults` | 5 | 14 | 122 of 126 | 49.5 s of 40 | **Failed**: finding 21 |
| `default-schedule` | 3 | 2 | 8 of 8 | 900.1 s of 900 | Passed |
| `members`; `mistakes` | 3 | | | | Findings 19; 20 |
| `momentum`, `upgrade` from 0.1.0 and 0.2.0 | 3 | | | | Passed |

### Findings of the first check

No run lost a saved delta, forked the chain, took a wrong previous update or best revision, or showed a site another's data.

| | Fault | Effect | Outcome |
|---|---|---|---|
| 19 | A restore loses a round | A site with a receipt was told that it had missed a deadline of 0.001 s, that of the placeholder report. An aborted round also blamed its deadline. | The reply names the restore or the abort |
| 20 | `pool configure --set rounds.quorum=80` with 8 sites | No round opened again, and the command said nothing | A running pool refuses it without `--force`. One that still waits for its sites only warns. |
| 21 | A slow link on etcd's leader and a slow disk, through the simulator's relay, at a load of 70 | The healthy nodes lost their metadata quorum for most of the 36 s, and 4 honest sites missed the round | Attributed to the relay; see below |
| 22 | Slow links or partitions on 3 of 7 nodes, seed 44, in a run before this check | One `round_timeout`, which is no offense | Its logs were gone. Three repeats passed; probably finding 23. |
| 23 | `campaign links` on 7 nodes in the last pass: slow links on three nodes, 5 s after three others had recovered | Writes of 130 kB on healthy nodes took 18 to 28 s, and 5 of 98 honest submissions got `late` | A stalled write returns to the nodes that were slow earlier; see below |

Finding 21: all traffic between the nodes passes through one event loop. In a repeat with slow links that also measured that loop, it stalled for 1.3 to 3.6 s
throughout a 55 s loss of the quorum; the election timeout is 0.5 s. In the next round it stalled for at most 0.6 s, and the leadership left the slow node
after 2 s. `campaign pairs` was written to inject such faults in the kernel, but has no slow disk. The unchanged workload passed at a load of 30.

Finding 23: a node counts as slow until five probes pass. With three such nodes, a write waited 27 times as long before it gave a holder up, and no node
that counted as slow could replace one. The cause was read from the code and the timings; a unit test of that state hung before the fix. After 4 s and four
times its lag limit, a write now accepts any replacement that is not lagging. Before the fix, 1 of 4 runs with this seed failed. After it, three passed
(294 of 294), and their longest upload or answer took 9.9 s. Three runs do not show that the failure is gone, and saturated links were not measured again.

The last pass ran on `c930f3b`, at load averages of 24 to 47, and every other run passed, as did `momentum`, `members`, `mistakes` and both `upgrade` scenarios.
Only `links` was repeated after the fix. `default-schedule` ran once, in the first pass, and the failover table on `1c74f06`.

Left as found:

- A node took 34 s to regain its metadata quorum after its slow link had ended, once.
- A node that is cut off can log `round_not_opened` with the advice to add disk space.
- A restore makes the sites' newest revision the best one if the true best is later than the backup, since no site keeps its weights.
- A site of 0.1.0 gets its verdict from upgraded nodes, but then retries the forbidden report until it is upgraded.
- Replay accepts a round without momentum if its base is the best revision, because an administrator's revert to the head looks the same.
  `check_succession` knows the reverts, and found no such round.

Mistakes of the check itself:

- Momentum is 0 below six sites of full weight, so the three sites of `members` could not cover it.
- Withheld episodes with negated actions did not force reverts: the first round improved on them, and the scenario passed without one. It now uses a weight decay
  of 0.9, and fails unless the best revision is released after exactly 8 reverts.

### Changed tests

The changes to existing tests of nodes, storage and the whole system since 0.2.0 were read, and elsewhere the changed assertions. No fault test's limit, timing or seed changed.

- The test of stalled downloads now stalls auditors and reads as the administrator. Each role has its own queue, so it no longer showed that a stalled
  site blocks no other site, and the new unit test's downloads all finished. A test with 16 downloads that never finish was added.
- `test_rotated_sites_improve_the_model` has 16,384 transitions a site, not 2,048, for the same required gain. That is an easier workload.
- The version 1 prover is gone, and with it the forgers' tests of that verifier. Its test now corrupts stored submissions.

## Release 0.2.0

A reviewer who wrote none of the code ran these on one 32-core machine, at load averages of 40 to 200. A kill there keeps the page
cache, so none of them tests a power loss; [separate-machines.md](separate-machines.md#power-loss-020) has that run.

| Run | Commit | Nodes | Faults | Honest deltas accepted | Longest gap between openings | Result |
|---|---|---|---|---|---|---|
| `campaign restarts` | `980cb31`; 5 nodes `e9474cd` | 3, 5, 7 | 10, 8, 10 of the 12 steps | 180 of 180 each | | Passed |
| `campaign resizing` | `e9474cd`; 3 nodes `980cb31` | 1, 3, 5, each to two more and back | 6 each | 180 of 180 each | | Passed |
| `double-faults` | `980cb31`, `e9474cd` | 5, 7 | 14 each | 126 of 126 each | 40.9, 40.1 s of 40 | Passed |
| `benchmarks/workloads/schedule.toml` | `980cb31` | 3 | A flapping leader | 60 of 60 | 60.1 s of 60 | Passed |
| `campaign links` | `7e5e431`, `980cb31` | 3, 5 | 6 each | 98 of 98 each | 40.7, 40.1 s of 40 | Passed |
| `campaign links` | `980cb31` | 7 | 6 | 98 of 98 | 44.8 s of 40 | **Failed**: finding 15 |
| Only its slow links, on etcd's leader as a round ends | `e9474cd` | 7 | 5 | 84 of 84 | 44.1 and 49.8 s of 40 | **Failed**: finding 15 |
| `single-node` | `980cb31` | 1 | 8 | 120 of 120 | | Passed |
| `full-preset-faults`, `quorum-boundary` | `e9474cd` | 3 | 3, 2 | 18 of 18, 24 of 24 | | Passed |
| `local-faults` | `0db4784` | 3 | 11 | 528 of 528 | | Passed |
| `members`, `upgrade` | `980cb31` | 3 | | | | Passed |

Replay matched in each run, and all 22 mutations were reported. A campaign's last fault can come after its last round.

### Findings in 0.2.0

No run lost a saved delta, forked the chain, or gave a site another's delta.

| | Fault | Effect | Outcome |
|---|---|---|---|
| 12 | A rolling upgrade, with one new node of three | The old core workers crashed on the new heartbeat, 23 times in 48 s. `/ready` stayed 200, and no round ended. | Control paths have a version; a round then ended in each mixed state |
| 13 | `pool abort` of an open round | It closed the round in the ordinary way, and a node ended it first, as `below_quorum`. By reading it could also publish; 0 of 10 attempts did. | The closing write records the abort |
| 14 | 0.1 MB/s links on 2 of 5 nodes, or 3 of 7 | An answer took 21 s and 36 s on a healthy node, and its honest site got `round_timeout`. Gaps were 45.0 and 49.6 s in a 40 s interval. | A write took its reference time from a set that included a slow node; it no longer does |
| 15 | A 0.1 MB/s link on etcd's leader | The healthy nodes lose their metadata quorum for 5 to 11 s. Once, between two rounds on 7 nodes, it was for the whole 36 s fault, and the leader logged no attempt to resign. | Fixed as finding 24. In five repeats on 7 nodes, the leadership left the slow nodes after 25, 17, 1, 11 and 23 s. Untested idea: resign when a majority's heartbeats are stalled. |
| 16 | A report gives a site a penalty that it has not earned | The site's replay passed | It recomputes the penalty |
| 17 | A 0.1.0 site meets a version 2 round | It logged "no node is available", with the version only in the cause | The node refuses it, and says to upgrade |
| 18 | None: found by reading the tests' changes | Three tests of the round's time and one case of the etcd guard were gone. The forgery tests had lost a challenge and four cases. | Restored |

Mistakes of the check itself:

- **Partitions through the simulator's relay, on a busy machine.** Three runs of `double-faults.toml` on 5 nodes lost etcd's leader for 45 s or
  more, and were stopped. At first the relay held every new connection for a scan of all processes (2.3 s). After that was fixed, its process
  ran for 21 s and waited for a core for 129 s. A fourth run lost no delta, but had gaps of 63 and 67 s. The `links` campaign uses the kernel
  instead, and only then did findings 14 and 15 stand out from the noise.
- **Restart faults on a schedule.** With a fault every 17 s, and all nodes killed in half of them, a 40 s round took up to 137 s. Its time stops without a
  majority, and is stored only every 10 s. Most faults then met no upload, so that campaign now runs rounds without pauses.

One test is looser than in 0.1.0: `test_rotated_sites_improve_the_model` takes three rounds, not two, for the same gain.

## Release 0.1.0: the last pass, on `862b56b`

A reviewer who wrote none of the code read the changes since `6295f2d`, above all the new upload path, fixed findings 9 to 11, and
then ran everything below. Every check passed and replay matched in each run, and all 19 mutations were reported.

| Machines | Workload | Nodes | Faults | Rounds | Saved deltas | Honest deltas accepted |
|---|---|---|---|---|---|---|
| One | `full-preset-uploads`, with and without TLS | 3 | 10 | 7 | 51 | 49 of 49 |
| One | `full-preset-faults` | 3 | 3 | 3 | 18 | 18 of 18 |
| One | `local-faults` | 3, and again 5 | 11 | 12 | 562 | 528 of 528 |
| One | `quorum-boundary`, quorum 9 and 8 | 3 | 2 | 3 skipped, and 3 published | 28 | 24 of 24 |
| Separate | `external-faults` | 3, and again 5 | Below | 16 | 1,229 | 1,184 of 1,184 |
| Separate | `external-full-preset` | 3, and again 5 | Below | 10 | 62 | 60 of 60 |

Each run on separate machines (4 cores a node, TLS) had two power losses on all nodes and one on the largest minority; a partition;
one-way partitions from a minority, to a minority, and from a minority to the sites; a disk with 30 operations a second for 35 s; a
destroyed and replaced node; and clocks at +3 h and -3 h, with 5 nodes also at -2 days. With 3 nodes, all disks were also full for
30 s. Rounds took 21 to 53 s with `small` deltas, and 47 to 106 s with `full` ones, of which 47 s are the slowest link's.

Under the simulator's own checker, `fault_campaign.py random --first-seed 201 --seed-count 6` injected 150 faults into 98 rounds with
903 saved deltas. All rounds were published, with no violation. `failover` ran on 8 cores of a shared machine, with a live replay.
Every round included all 40 deltas:

| Fault | Seeds | Longest gap between receipts (s) | The same with no fault | `burst_s` minus the control's |
|---|---|---|---|---|
| `kill leader` | 1 | 1.1 | 0.8 | −0.3 |
| `kill etcd_leader` | 1 | 1.2 | 0.9 | −1.2 |
| `pause leader` | 1 | 1.6 | 0.9 | 2.7 |
| `pause etcd_leader` | 1, 2, 3 | 2.0, 1.7, 1.4 | 0.7, 1.2, 1.1 | 3.6, −0.2, 1.0 |

The last row had earlier been 4.4, 2.5 and 3.6 s, on a machine that the uploads overloaded. That condition was not repeated.

**One run failed, through a mistake in the new workload.** On `dc2a7d3`, `full-preset-uploads` had `corrupt_blob` in round 6. The
scrubber reads 20 MB/s and each disk then held about 3 GB, so three corrupt pieces were still there when the 180 s for recovery
ended. The scrubber then found two of them, and the nodes stopped with one in quarantine, which `check_redundancy` reported. The
fault now comes in round 1, with the same timeout and scrub rate, and a tenth fault was added.
A corrupt piece that nobody reads stays for up to one pass.

### Two changed tests

- The explain test had come to compare the named sites with the product's own threshold, and so passed with no site named. It has
  its first assertion again; see [explain.md](explain.md#a-flaky-test).
- The rate-limit test now sends on 15 connections of a second site. That is stricter, because a 429 can no longer come from the limit
  on open requests. It had lost the check that the flooding site is served afterwards, which is back.

## Release 0.1.0: the pass on `6295f2d`

Every check passed and replay matched in each run, and all 19 mutations were reported. The workloads are in
`benchmarks/promise_check/workloads`; their limits were not changed after the first pass had failed.

| Workload | Nodes | Faults | Rounds | Saved deltas | Honest deltas accepted |
|---|---|---|---|---|---|
| `external-faults`, separate machines | 3, and again 5 | Below | 16 | 1,229 | 1,184 of 1,184 |
| `local-faults` | 3, and again 5 | 11, with every action | 12 | 562 | 528 of 528 |
| `quorum-boundary`, quorum 9 and 8 | 3 | 2 | 3 skipped, and 3 published | 28 | 24 of 24 |
| `full-preset-faults` | 3 | 3 | 3 | 18 | 18 of 18 |

The separate machines had, in this order: a power loss on all nodes; clocks at +3 h, -3 h and -2 days from then on; a
destroyed and replaced node; a power loss on the largest minority; one-way partitions from a minority, to a minority, and
from a minority to the sites; a disk with 30 operations a second; a second power loss on all nodes; and 30 s of full disks on
three machines. Rounds took 21 to 65 s, and about 26 s with no fault. The full preset ran only on one machine.

## Findings in 0.1.0

No run lost a saved delta, forked the chain, or combined a delta wrongly. The findings were about sites that lost their
slots, about time and about memory. The simulator's own fault campaigns had shown none of them.

| | Fault | Effect | Fix |
|---|---|---|---|
| 1 | 2 sites request an 80 MB delta 16 times each, and never read | One API worker grew from 83 MB to 2,853 MB, with no timeout | A download queue and a minimum read rate |
| 2 | The link between two followers of 5 nodes is cut | The leader repeated a plan that could not finish; rounds took 7 to 12 s, not 3 s | Plans use nodes that all reach each other |
| 3 | Power loss on all nodes, which are ready again within 5 to 12 s | Requests on the half-open connections hung for 120 s; 24 of 74 honest sites lost the round | TCP keepalive, and a new attempt once an unreachable node is back; then 74 of 74 |
| 4 | All disks are full for 35 s, and etcd works | Of 20 honest sites, 6 got `audit_timeout` and 6 `late` | A storage failure on a majority counts as an outage |
| 5 | A node is cut off or destroyed during an answer that needs 13 s of a 20 s timeout | Up to 7 of 74 honest sites got `audit_timeout` in a round | An arriving answer gets twice the timeout, and a cut-off node stops reading |
| 6 | 3 sites ignore `rate_limited` on 100 connections each | An honest upload took 2 to 7 s, not 0.05 s | A connection pauses after a refusal; then 0.05 to 0.15 s |
| 7 | None: found by reading | The specification halved a harmful update, but the nodes and replay did not | Both now do |
| 8 | None: seen in the logs | A follower kept its stagger from the previous round, so up to 5 of 5 nodes published the same revision at once | The stagger restarts in every round |
| 9 | A site trickles an answer, and sends a second one that waits behind it | The wait counted as the coordinator's delay, so the challenge never timed out and the round never closed | The second answer gets `node_busy` after 5 s |
| 10 | A follower's etcd member stalls for 14 s before the deadline | The node now stays ready for up to 20 s, so its site waited, and the leader saw no fault: `late` | Heartbeats report the stall, and it moves the deadline by up to 120 s a round |
| 11 | A site requests the newest update, and never reads | The connection kept that update's buffer for ever, and one more could be added in each round | A minimum read rate of 10 kB/s |

Findings 9 to 11 were found by reading, and each has a test that failed before its fix. 10 and 11 were side effects of speed work.

Finding 3 needs a real power loss: after SIGKILL the kernel closes the sockets, so a client learns of the fault at once.

Suspicions that were wrong:

- That a site could use the fix of finding 4 to hold a round open, by displacing its own uploads on every node. The displaced
  stream ends with `offset_mismatch`, which is no storage failure, and the round closed on time.
- That a cut link between two followers stalls publishing for the whole 120 s stagger. Another node published within 10 s
  each time, possibly helped by finding 8.
- That an empty answer would fail on the streaming path, which creates no stripe file for it. It gets a verdict.

## Failures reported on other federated-learning servers

| Situation | Test |
|---|---|
| A restart while the model is saved | `test_killed_nodes_lose_no_delta_and_publish_one_revision`, and the crash points of `benchmarks/faults/fault_campaign.py` |
| A restart that forgets the round | The same test's last round kills all nodes |
| A dropped upload blocks the site | `test_displaced_stream_cannot_change_the_upload`, `test_resubmitting_sites_are_combined_once` |
| An idle connection is closed | `test_site_continues_after_a_proxy_has_dropped_its_idle_connection` (added) |
| One offline site stalls the round | `test_stale_and_silent_sites_do_not_stall_the_round` |
| Many sites behind one address | `test_flooding_site_is_limited_and_a_site_at_the_same_address_is_not` |
| Aggregation blocks downloads | `test_downloads_and_uploads_continue_while_the_aggregating_process_is_stopped` (added) |
| Memory grows every round | A run only: `benchmarks/faults/fault_campaign.py soak` |
| A model larger than a message limit | `test_full_preset_publishes` |
| Weights that sum to zero | `test_weights_never_sum_to_zero` |
| Sites that flood, trickle or hold connections | `tests/node/test_api_limits.py`, and `test_stalled_delta_downloads_hold_bounded_memory_and_block_nobody` (added) |
| Fuzzed parsers | `test_fuzzed_parameters_and_bodies_always_get_a_reason_code`, `test_mutated_requests_get_a_reply_or_a_closed_connection`, `test_hostile_payloads_get_a_verdict`, `test_fuzzed_answers_raise_only_audit_errors`, `test_fuzzed_log_gives_a_position_or_an_integrity_error` (added) |
