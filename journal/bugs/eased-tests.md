# Tests that were eased after they failed

IDs: cluster 32 to 38, model 35 to 41. A model that made none of these changes read each commit, and judged it.

| IDs | Test | Verdict | Evidence and action |
|---|---|---|---|
| cluster 32, model 35 | The dashboard's two poisoners | Lost; restored | `999c445` let it pass with no coalition named. It has the assertions of `78f4c98` again, with [fixed secrets](nondeterministic-tests.md), which were not searched for. Three runs gave identical verdicts. The filter still misses two of five under some secrets. |
| cluster 33, model 36 | The `momentum` scenario | Not lost | `c4a5318`, `755e21d` and `04a2126` change only how the scenario provokes regressions, and the bound of its loop. Eight reverts of up to four rounds do not fit in 24. It still requires exactly 8 reverts, and `check_history` checks every round. Read, not run. |
| cluster 34, model 40 | The rolling upgrade | Not lost | Since `1be23b4` each restart still happens while rounds run, and every round must accept all three sites. The timeout of 240 s is below the deadline of 300 s, so a round that waits for a blocked site still fails. One site keeps the default limits and data size. |
| cluster 35, model 39 | The simulator's checker | Not lost | The rule before `b51c4c9` was wrong: the audit's bounds let `chosen_columns` pass with up to 2.6%, `covariance_jump` with 0.18% and `copied_steps` with 0.003%. Any other forger that passes is a violation. `test_forgers_are_refused_with_a_reason` requires the refusal of all of them, now with fixed challenges. |
| model 39 | The false mixture entry | Too loose; tightened | Its seeds are fixed. Without the repeated input checks it gave 4 refusals of 16, and passed. It now needs 6, and was seen to fail without them. |
| cluster 36, model 37 | Rotated sites improve the model | Lost in part; restored as an expected failure | `066a940` allowed three rounds for a gain of 0.02, when version 2 changed the measured ratio. Two rounds still gain less: the gains are 0.0073, 0.0171 and 0.0271. The test now requires 0.006, 0.015 and 0.025, one for each round. The original assertion is [back, and fails](#the-gain-in-two-rounds). |
| cluster 37 | `full-preset-uploads` | The original was wrong | The promise is one pass of the scrubber. 3 GB at 20 MB/s and the pause of 60 s take 210 s, and the workload allowed 180 s. In round 1 no older round can be corrupted, but `test_other_faults_during_audits_lose_no_delta` does that in round 6, with the small preset. Read, not run. |
| model 38 | `pool explain` names harmful sites | Lost; restored | `862b56b` kept the assertion, but gave each site 20 warehouses, which is easier. It has one warehouse a site again, with fixed secrets. Under about one secret in eight the product misses a site ([explain.md](../explain.md#a-flaky-test)). |
| model 40 | The forgers of format version 1 | Lost; restored | Release 0.2.0 has their prover. In `tests/release/version1/test_forgers.py` it writes the 33 original forgeries and an honest transcript, and the present verifier must name the original check for each. `930a6e5` had also deleted `test_circuits.py` and `test_challenge.py`, which are back with their assertions unchanged. |
| cluster 38, model 41 | Conditional skips | Lost; fixed | Only the browser's absence failed in CI. See below. |

## The gain in two rounds

`test_rotated_sites_gain_in_two_rounds_what_the_first_release_required` has the workload and the assertions from before `066a940`, as a strict expected failure. One run of each:

| Release | Ratio | At the genesis | Gain of 4 sites in 2 rounds (required: 0.02) | Of 6 sites in 3 rounds |
|---|---|---|---|---|
| 0.1.0 | Of latents | 0.618 | 0.0317 | 0.0593 |
| 0.2.0 | Of features | 0.551 | 0.0169 | |
| 0.3.0 | Of features | 0.551 | 0.0179 | |
| 0.4.0 | Of features | 0.551 | 0.0169 | 0.0393 |

The limit was set for the ratio of latents, whose target and divisor the weights can change, and for another model. No release has met it with the ratio of features, and 0.4.0 gains what 0.2.0 did.
Measuring 0.4.0 in latents does not restore it: its genesis is already at 0.503, and gains 0.010. The last column is the test's first workload, which required 0.05 until `04c4368` reduced the sites of several tests.
Meeting either limit needs faster learning, from another recipe or other combining rules. That was not tried: such a change must win on seeds that it was not tuned on, not on this test.

## Skips

With `CI` set, `tests/conftest.py` turns every skip into a failure, also that of a whole module. The one exception is an instruction set that the
processor lacks. `.ci/run` sets `CI`, installs the browser and the S3 server, and fetches the history of a shallow clone.
`tests/deployment/test_skips.py` tests it. The cost: CI needs the real sample logs and the download of the pretrained encoder.

## Tests that changed for 0.4.0

The changed lines of existing tests were read in the same way. Three had lost something:

- `test_restore_across_an_upgrade` had come to repeat the upgrade with `--force`, which the error message does not advise. It uses the plain command again.
- Two tests of lost video messages now require the episode to be split, which left the error for an undecodable frame untested. `tests/logs/test_undecodable_frames.py` tests it.
- The test of commitments under a fast clock allowed two days for a limit of one. It now checks ten minutes before and after one day.

The simulator's mutations have new first seeds. Those only shorten the search: each mutation must still be found, and the same schedule must pass without it.

A model that had written none of the following commits then read their changes to existing tests and fixtures.

| Commit | Change | Verdict | Evidence and action |
|---|---|---|---|
| `8a1ff38` | `LogStore` gets settings in place of `None`; a defect passes on a new argument | Not lost | No assertion changed. The defect must still give exactly one violation, of determinism. |
| `dc930c9` | The start check's fixture loses its site of 0.3.0 | Not lost | It asserted that such a site is not awaited, which [was the bug](start-check-trusts-stored-releases.md). Two new tests assert the opposite. The wait for a round that must not open rose from 0.5 s to 1.5 s, which is stricter. |
| `45c5c7e` | A repeated `add-node` or `remove-node` after a complete change must fail; two mocks and one signature | Not lost | The test still requires that the node count changes once, and now also the error. The mocks moved from a helper function to the requests. |
| `697921e` | `count_corrupt_vp9_frames` returns 0 if the logs are refused | Lost; restored | The test of frequent losses between rate changes would have passed without reading a frame. Only the cases that were expected failures before allow a refusal now. |
| `697921e` | Two VP9 tests use an error-resilient stream | Lost in part; restored | That keeps the rules on times under test, but dropped the original streams. Both kinds run now. |
| `697921e` | The property test pads the images of bags | Lost in part; restored | The padding draws from the same generator, so every seed gave other faults in all containers but the first, also the seeds that were kept as regressions. The original and the padded workload both run now. |
| `697921e` | The subsampled shared video gets clip boundaries | The original was wrong; replaced | The reader now leaves out the original video, which was encoded in one piece. Its files equal those of a wrong header, which [was misread](displaced-episodes-in-shared-video.md), and that is worse. A strict expected failure has such a video. Another model built both data sets: the videos and the metadata were equal byte for byte, and the rows differed only in the actions' values. So a reader that passes the original pairs the other's actions with wrong frames. The replacement keeps the original assertion on every frame. |
| `697921e` | Earlier expected failures are removed or merged | Not lost | Each case is now a passing test, or a parameter of one. |
| `808f2bc` | Two more seeds and one more expected failure | Not lost | It only adds cases. |

Since `dc930c9`, `test_upgrade_continues_the_chain_through_an_abort_and_a_revert` failed. The start check now also runs on disks of 0.1.0, and the test's upgraded site then
reports its release, so `pool upgrade` rightly accepted. The unchanged assertion now comes before the site's upgrade.

A second reader checked two later changes, and found both as strict. `test_upgrade_continues_the_chain_through_an_abort_and_a_revert` raced with the site's report of its release, so its unchanged assertion
now precedes the site's upgrade. `test_backup_with_altered_members_is_refused` keeps its checks on a pool of format 3, and a further test runs them on format 4.

`c64a671` adapts the promise check to three documented changes, and a second reader found it as strict. The restore of an unsigned backup must now fail without `--allow-unsigned`. The padding is checked exactly,
without the revisions that sites know. The forging site accepts the quorum of 3, so that it still takes part. The reinstatement test of that commit only gains cases.

A model that had written neither commit compared `7ee1b67` and `f295ed3` with the originals, ran their tests, and found them as strict.

| Test | Evidence |
|---|---|
| `version1/test_circuits.py`, `test_challenge.py` | They differ from the files before `930a6e5` only in their imports. |
| `version1/test_forgers.py` | It has the 33 forgeries from before `3755887`, with the same arguments, expected checks, model, 6 steps and seeds. The honest transcript is new. |
| The gain in two rounds | The workload and both assertions equal those before `066a940`. The expected failure would also hide a refused delta, but `test_rotated_sites_improve_the_model` requires all four in each round. |
| `test_restarted_site_passes_the_audit_with_two_files_damaged` | Its `flip` case is the original, which must now pass. The expected failure with two deleted files is new. |

`c47b852` changes the promise check's rule for the best revision after a skipped revert. A model that did not write it found it right by [format 4](../../docs/formats/version-4.md#reverts-and-ages), and as strict.
Both rules admit exactly one revision: the old one the revert's target, and the new one the previous report's best revision, which the check does not take from the pool's `before_revert`.
On constructed reports, it refused the target and a third revision in format 4, and still required the target in format 3.

A model that wrote none of them read the four changes to [tests that failed under load](intermittent-tests.md), and one copied script. It found all as strict.

| Change | Evidence |
|---|---|
| `c2e84ef`, the addresses after a growth | Both the file and the memory must still have them, within the same timeout and before node 0 is killed. Read, not run. |
| `7bf1514`, the override | It only adds a wait for the nodes' quorum. No assertion changed. The recovery now has that wait's timeout in place of a command's retries, which the test did not set. Read, not run. |
| `e44d8f0`, the long poll | Stricter: the fault now always hits a poll that has arrived. |
| `e44d8f0`, `stall_free_clock` | The slow probe's test still fails if the monitor ignores progress, and if it never detects a failure. The lower bounds on durations can only get harder. The fixture hides a client that blocks the event loop, but the file did not detect that before: with a blocking sleep of 2 s in `detect_failure`, it passes with and without the fixture. |
| The [power failure during an archive upload](eviction-before-archive-fsync.md) | The workload, the power failure and the final read are the same. The blocked fsync and a journal commit interval of 300 s widen the window. Unlike the original, it can pass without an eviction, so a pass counts only if the nodes can no longer rebuild the blob, as in two of the three recorded runs; in the third, a node still had a whole copy. In the reader's own runs, one each and both after the eviction, 5303cbd lost the blob and 43dcdd1 did not. |
