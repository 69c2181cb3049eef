# The independent check of the promises

The simulator's checker shares its encoding, hashes and assumptions with the nodes. `benchmarks/promise_check` is written
separately, from `docs/formats`. From the product it imports only the workload, to learn which site has which behavior.

```sh
coframe simulate benchmarks/promise_check/workloads/local-faults.toml -o run --keep-pool
python -m benchmarks.promise_check check run     # One line for each check
python -m benchmarks.promise_check mutate run    # 19 changes to the record, each of which must be reported
```

On separate machines, run `inventory` on each node and pass the files to `check --inventory`.

## What is promised, and what checks it

| Promise | Source | Check |
|---|---|---|
| A receipt's delta gets a verdict in its round's report, and the same receipt is returned for ever | Guarantee 1, api.md | `check_receipts` |
| Its bytes and its answers are still there after the faults | Guarantee 1 | `check_saved_bytes`: BLAKE3 of every exported blob |
| They survive any minority, also after a repair | Guarantee 1, storage.md | `check_redundancy`: verifies each piece on each disk, and tries every majority |
| One chain; nobody ever sees another revision, round record or result | Guarantee 2 | `check_chain` |
| No client moves backward, and a node that is behind does not answer | Guarantee 2, operations.md | `check_order`: also compares each head with all replies that preceded its request |
| A revision is a function of its accepted commitments; each site counts once; nothing stale counts | Guarantee 3 | `check_revisions` for the list and the outer step, and `coframe replay` for the sum |
| Forgeries and excessive residuals are refused with a reason, and no verdict changes | Guarantee 4 | `check_refusals` |
| No retry or failover gives a second challenge | architecture.md | `check_challenges`: derives each seed from the released secret |
| No revision below quorum, and no skip with one | Guarantee 5 | `check_quorum` |
| No private row leaves a site | Guarantee 6 | `check_privacy`: one canary for each site, in all of its blobs |
| Receipts, records, revisions and results are signed | README | `check_signatures` |
| A coordinator's fault never costs an honest site its slot | architecture.md | `check_inclusion` |

The audit, the alignment and the sum are recomputed only by the product's own replay, and a canary finds a verbatim row but not a
transformed one. These promises have tests, but no check on a record:

- The site's cap on what an audit discloses (the second half of guarantee 6), and suspensions.
- The archive, retention, backup and restore, key rotation, and `revert`.
- The limits in api.md and the bounds on memory. No workload has a site that abuses HTTP, so findings 9 and 11 came from reading.
- A deadline that a fault makes tight: the workloads leave every site enough time, which hid finding 10.
- Pools of 1 and of 7 nodes.

## The last pass, on `862b56b`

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

## The pass on `6295f2d`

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

## Findings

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
| A restart while the model is saved | `test_killed_nodes_lose_no_delta_and_publish_one_revision`, and the crash points of `benchmarks/fault_campaign.py` |
| A restart that forgets the round | The same test's last round kills all nodes |
| A dropped upload blocks the site | `test_displaced_stream_cannot_change_the_upload`, `test_resubmitting_sites_are_combined_once` |
| An idle connection is closed | `test_site_continues_after_a_proxy_has_dropped_its_idle_connection` (added) |
| One offline site stalls the round | `test_stale_and_silent_sites_do_not_stall_the_round` |
| Many sites behind one address | `test_flooding_site_is_limited_and_a_site_at_the_same_address_is_not` |
| Aggregation blocks downloads | `test_downloads_and_uploads_continue_while_the_aggregating_process_is_stopped` (added) |
| Memory grows every round | A run only: `benchmarks/fault_campaign.py soak` |
| A model larger than a message limit | `test_full_preset_publishes` |
| Weights that sum to zero | `test_weights_never_sum_to_zero` |
| Sites that flood, trickle or hold connections | `tests/node/test_api_limits.py`, and `test_stalled_delta_downloads_hold_bounded_memory_and_block_nobody` (added) |
| Fuzzed parsers | `test_fuzzed_parameters_and_bodies_always_get_a_reason_code`, `test_mutated_requests_get_a_reply_or_a_closed_connection`, `test_hostile_payloads_get_a_verdict`, `test_fuzzed_answers_raise_only_audit_errors`, `test_fuzzed_log_gives_a_position_or_an_integrity_error` (added) |
