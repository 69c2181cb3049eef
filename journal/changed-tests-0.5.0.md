# The tests that changed between 0.4.0 and 0.5.0

Release 0.5.0 replaces the recovery, the readers' heuristics, the seed files and the live rounds of old formats, so many tests went with their mechanisms. A test that is rewritten together with its code
can lose its fault unnoticed. **This reading is a model's,** one that wrote none of the changes. It read the whole diff from `90d45c92` of `tests/` and of the fault benchmarks, and ran only what it changed.
Of 2,098 test functions, about 150 no longer exist under their name. The authors' own lists were a starting point; most findings below were not on them, or were listed as harmless.

## Bugs that the old assertions showed

All seven are fixed, and each test failed before its fix.

| Old test | What had changed | What the restored test showed | Test now |
|---|---|---|---|
| `test_start_check.py`: sites are awaited on disks that recorded no releases; `test_rollback_proof.py` | Deleted. The pool log covers only pools that have one. | **A fork.** An upgrade on a stale 0.4.0 disk opened round 3 on revision 1, while the site held revision 2. | `test_stored_backups.py::test_upgrade_on_a_snapshot_that_lacks...` |
| `test_start_check.py`: a site that was upgraded after the snapshot | Deleted | A disk from before the upgrade stalled the pool for good, since the node refused the members' trust chain. | `test_stored_backups.py::test_snapshot_from_before_the_upgrade...` |
| `test_restore.py`: a backup from before any site joined waits for the invited | Waited only for sites that the administrator had seen | The restore resumed without the site that held revision 1. | The old name again |
| `test_foreign_disks.py`: volumes without owner files | Deleted with the inference of owners | The first start after the upgrade claimed a 0.2.0 volume of another pool. | Three tests of unowned disks; `node/legacy_owners.py` |
| `test_cluster_lock.py`: values of 0.2.0 | Removed as serving old programs | The value is stored data. No node could take the lock, which a change of the members needs. | The old values again |
| `test_changed_logs.py`: idle starts | The idle rows were 1 instead of 0 | With 0, an episode that 0.3.0 held out was trained on: the trimmed rows changed its key. | Both values |
| `test_frame_bursts.py`: recorder stalls | The least step count fell from 60 to 51 | Under the true `evenly_spaced_bursts`, all 104 steps spanned 2 or 4 frames instead of 3: the period was 19 ms for 33 ms. | 60 again, under that assumption |

## Weaker tests that are strict again, without a bug

| Old test | What was lost | Now |
|---|---|---|
| `test_old_disks.py`: no round opens; the override publishes nothing | Neither assertion could fail: the disks allowed no further round, and the audit was unanswered. The wait fell from 3 s to 1 s. | Both conditions and the wait are back |
| `test_old_disks.py`: a reissue after a revocation | The case | `test_a_reissue_after_a_revocation_outlives_a_rollback` |
| `test_reconciliation.py`: 300 lost rounds, killed midway | Any test with more than one transaction of lost rounds | `test_recovery_that_is_killed_among_many_lost_rounds...`, with 129, in three transactions |
| `test_reconciliation.py`: a revoked site supplies the head | That it reads nothing else | Asserted during and after the recovery |
| `test_restore.py`: tampered reports | Forged and unlinked headers | `test_forged_headers_are_refused...` |
| `test_backup.py`: three tests of rollbacks | A pool that stops during a backup; the prefix check had no test | `test_pool_that_enters_a_recovery...`, `test_pool_that_has_abandoned_a_revision...` |
| `test_upgrade.py`: an old backup and a later round | A site that is ahead of a backup without a log | `test_backup_of_an_earlier_release_waits_for_the_site...` |
| `test_rolling_upgrade.py`; the upgrade from version 3 keeps its settings | Any upgrade with etcd or a real daemon | `test_replicated_upgrade.py`: three nodes, three daemons, a restart and two replays, in about 2 minutes. Its sites are trials. |
| `test_{pending_revert,revert_records,weight_cap}.py` in versions 3 and 4 | Any replay of their reverts, skips and capped weights | `test_stored_histories.py`: 0.4.0 runs those scenarios, and this release replays them |
| `test_site_anonymity.py`, `promise_check/access.py` | `GET /v1/round` only got the refusal for old programs, and the log was not requested | Both are requested in version 5; the benchmark requests only the first |
| `test_keys.py`, `test_access.py` | The search for the signing key in logs and replies | The node's own seed is searched for |
| `test_checkpoint_routes.py`: a slow read of weights | Deleted with its file, although its code stayed | `test_interim_replies.py` |
| `test_client.py`: a stalled checkpoint request | Its counterpart for the log | `test_witness.py::test_delta_is_submitted_while_the_log_request_stalls` |
| `test_damage.py`: a damaged working copy | The mirror was disabled | With and without it |
| `test_fault_properties.py`: padded bags | No frame had to be read | Each intact frame, under the true layout if several fit |
| `test_bag_faults.py`: frequent VP9 losses | A refusal of the whole bag passed | Only for the error-resilient stream, which must be named |

## Deleted or re-stated, and as strict

| Old tests | Their fault is now covered by | Finding |
|---|---|---|
| The other tests of the start check, rollback proofs, later reports and checkpoints | `test_pool_mode.py`, `test_log_entries.py`, `test_old_disks.py`, `deterministic/recovery` | Stricter: no timeout ends a wait |
| Key certificates, merged members, `test_restore_campaign.py` | `test_key_that_was_replaced_after_the_backup...`, `test_older_log_that_arrives_later...`, the campaign | Stricter: revocations must match exactly |
| A lost upgrade and its assets; old backups | `test_stored_backups.py` | Equal |
| `first-start`, `served`, copies of the pool directory | `test_pool_founding.py`, `test_repeated_installation.py`, `test_start_state.py` | Equal. An ambiguous restore of 0.3.0 is refused, not guessed. |
| Online conversion of checksums; node set hashes | `test_an_interrupted_conversion...`, `test_the_node_set_of_an_earlier_release...` | Equal |
| Seed files (7 tests), restored manifests | `test_challenges.py`, `test_limits.py`, `test_second_challenge_is_refused...` | Stricter: the refusal needs no state |
| Interrupted answers, displaced streams, moved commitments | `test_resumed_uploads.py`, `test_resumed_transfers.py`, `test_uploads.py` | Equal: wrong bytes store no piece |
| `test_settings_copy.py`; `NO_PROXY` | `test_manifest.py`, `test_no_proxy.py` | Stricter |
| Expected failures in `test_undetectable_faults.py` and `test_frame_bursts.py` | The same names; LIBERO and NV12 in one test each | Each asserts that nothing is misread, and that the assumption is offered. Overwritten video bytes, a flipped sign and swapped arms remain expected failures. |
| Clock steps, late messages, surplus frames, plane boundaries | `test_bag_faults.py`, `test_lerobot_alignment.py` | Equal on misreading. Some intact frames now need an assumption. |
| Changes of camera, topic and unit; runs of one script | `test_column_identity.py`, `test_rescanned_logs.py`, `test_reencoded_copies.py` | Reversed on purpose: the old tests required the guess |
| The shared key's rotation; a wrong archive | `test_pool_key.py`, `test_key_rotation.py`, `test_mixed_archives.py` | Stricter, on real nodes |
| Mixed releases, and the live rounds and expected failures of versions 2 and 3 | `test_upgrade.py`, `test_cluster_version.py` | The fault cannot occur |
| `deterministic/mutations.py`: nine other seeds | The same tests | Each is where the search for a planted defect starts. The 1,000 clean schedules keep their seeds and faults. |
| Crafted inputs are refused (expected failure) | Asserts that they pass; `audit/test_harm.py` | An inherent limit, and no fix |
| Revisions show no floor plan (expected failure) | The same body, which passes | It tries one method. `test_weights_do_not_show_the_floor_plans` fails, so the leak is open. |
| The case script of the paused API worker | A copy | It differs only in tolerating that the resumed process is gone |

## A second reading of five later changes

This reading is a model's too, and it wrote none of these changes.

| Change | Finding | Now |
|---|---|---|
| `ad86742e`, `test_stored_backups.py`: the upgrade on a snapshot may fail once | As strict. It must print the root's fingerprint, only beside a running site, and the final assertion is unchanged. | Its twin skips the command's inspection, which a recovery now refuses before the keys change |
| `7b156c1f`, `test_recovery.py`: the second disk is wiped later | It reaches the state that it names. But no test was left in which two of five nodes lose their disks at once. | `test_two_of_five_nodes_lose_their_disks_at_once_and_rejoin_in_turn`, which passes |
| `test_resumed_answers.py`, deleted | `test_resumed_transfers.py` has both tests, and also bounds the bytes. Only the case of a node that ignores the offset is gone, and no such node can run. | Unchanged |
| `test_checkpoints.py`, deleted | The sizes are tested in `test_log_entries.py`, and nothing is merged any more. A wrong key, a changed ciphertext and the upload limit had no test for log entries. | Two tests in `test_log_entries.py`, which pass |
| `test_changing_trace.py`: four tests deleted | Three are of seed files, which no longer exist. The fourth repaired a changed manifest in a round without checksums, which only 0.3.0 left. Restored, it fails: the site refuses the next challenge. | Not restored, since no round of 0.3.0 can continue |

## A third reading: the tests that changed with the two regions

This reading is a model's, one that wrote none of these changes. It covers every test file that was modified or deleted after `7b156c1f`, and ran only what it changed.
[The review of the code](two-region-review.md) has the bugs that no changed test showed.

The commonest loss was a layout. A fault test moved to the regions in which the new code passes it, and its former layout was left without a test.

| Test | What was lost | Outcome |
|---|---|---|
| `test_node_loss.py` | The layout with a region for each of 7 nodes, which is the default | **Restored, and it fails:** the round ends after 5.61 s (limit 5.3) for killed nodes, and 7.08 s (limit 6.0) for frozen ones. No promise breaks. A strict expected failure. |
| `test_stripe_faults.py`: an error that one node repeats | Three nodes that exchange stripes; five regions; three of five faulty nodes | **Restored, and one region failed:** it published a wrong revision, which the neighbor's digest used to prevent. `d23d79d6` brought that digest back, and every layout passes. |
| `test_context.py`: inputs that change in memory | The check moved into `VerdictConfirmer`, which only a pool of one region uses | As strict for one region. **With several, no node noticed,** and two regions without a third waited for ever. Fixed; `test_cross_check.py::test_node_whose_inputs_have_changed...` |
| `test_stripe_faults.py`: base weights that change | Every pool of several regions | `test_base_weights_that_change_in_one_region_are_outvoted` passes |
| `test_node_faults.py`: three stripe faults | The default layout; stripes within a region of two nodes | Both pass within the same limits. With two regions, of which one has only the failing node, the round waits, as it must. |
| `test_relay.py`: a partition | The wait for blocked traffic fell from 2 s to 1.5 s | 2 s again |
| `test_reconciliation.py`: a revoked site | It requested the round instead of the revisions | It requests both |

These are as strict as before, or stricter:

| Tests | Change |
|---|---|
| `test_node_faults.py`: a slow report; `test_stripe_faults.py`: bit flips, slow and hung stripes, full and hung volumes | The same faults and limits. They count transfers instead of directors, and several run in more layouts. One expected failure now passes. |
| `mutations.py`, `sitecustomize.py`, `test_checker_detects_defects.py`, `test_wrong_sums.py` | The same defects and seeds, in the new code. `no_adoption` must disable three mechanisms. |
| The simulator's `blobs`, `checker`, `control`, `evaluation`, `faults`, `injection`, `nodes`, `scenario`, `schedule`, `sites` and `world`; `test_schedules.py` | The checker gains three rules. The 1,000 seeds keep their scenarios, but their schedules differ: one trigger is renamed, and some sites pipeline. |
| `deterministic/recovery/` | Stricter: less repair before a rollback, a stateless reader, and no wait for finality in the sites |
| `test_stripe_faults.py`, `test_wrong_sums.py`, `test_fills.py` and `test_wrong_nodes.py` in `d23d79d6` | More layouts of one region, and the former count of 12 transfers. An error that a node repeats in an evaluation is still an expected failure there, as in 0.4.0. |
| `sitecustomize.py` in `10719bbb`: `sign_second_revision` | The same fault, one signed fork of revision 1, and the same assertion. It now enters before the signature cache, which made the old defect's fork the only chain. It was read, not run. |
| `test_pipelined_pins.py` | It searches 30 seeds for the race, and fails if none has it. The sites' own check reports a wrong refusal. |
| `test_accumulator.py`; the two deleted tests of `assign_participants` | The same cases through `adjust_sum`. Shares are a pure function now; `test_checking_regions.py` and `test_node_loss.py` cover them. |
| `test_peer_health.py` (deleted), both `test_slow_nodes.py`, `test_probe_timing.py`, `test_peer_port.py`, `test_hung_volume.py`, `test_leadership.py`, `test_round_clock.py`, `test_slow_founder.py`, `test_congestion.py` | The marker files and their races are gone. Delays and expectations are unchanged; `test_slow_node_loses_its_sites...` has the real transport. |
| `test_trust_chain.py`, `test_pool_key.py`, `test_key_rotation.py`, `test_replicated_upgrade.py` | Stricter: one region's signature is refused |
| `test_resizing_outages.py`, `fault_scenarios.py`, `system/test_node_faults.py` | They update the key set as the command does, and run the same actions as before |
| `test_backup.py`, `test_restore.py`, `test_old_disks.py`, `test_data_sweep.py`, `test_validation_logs.py`, `test_pending_revert.py` | Two assertions required the stale chain, which was the bug. The others assert more. The replay of `test_validation_logs.py` allows a lost fourth round, and requires the three deltas. |
| `test_log_entries.py` | Its replay omits the events, which two new tests cover |
| `test_mixed_releases.py` and part of `test_node_addresses.py` (deleted) | Their faults need a node or a site from before 0.4.0, which cannot run. `test_cluster_version.py` covers later releases, but not during a change of the nodes. |
| `test_access.py`, `test_administration.py`, `test_roster.py`, `test_manifest.py`, `test_reputation.py` | The viewer, organizations and readers. The column `operator` now names an organization, and another pair of columns tests the ambiguity. |
| `test_privacy.py`, `test_learning.py` | Two expected failures pass at their thresholds. The first needs centered sites, and keeps the uncentered case as its control. |
| `test_changing_trace.py` | It damages every mixture root, since the audit need not open the last one |
| `test_relay.py`: a socket that the scan misses; an end of stream before any data | The scan is gone, and `test_abandoned_connections_end...` has the early close |
| `test_payload.py`, `test_false_claims.py`, `test_network_memory.py`, `test_exports.py`, `test_disk_usage.py`, `test_failing_rejoin.py`, `test_raised_retention.py`, `test_round_timer.py`, `test_transfer_monitor.py`, `test_update_download.py`, `test_round_capacity.py`, `test_upload_scheduler.py`, `test_workload.py`, `test_fills.py`, the mock node and pool | Only names, arguments and mocks. The other modified files only gain tests. |

## Still weaker

- No test covers the rounds that nodes of 0.2.0 had expired before every node has published its retention (`test_archive_faults.py`, `test_ledger_catalog.py`, `test_maintenance_plan.py`). They can count as lost, which is a known issue.
- `test_site_errors.py` compares the daemon's report with `site evaluate` within 3%, not exactly, since only the daemon still samples.
- `test_true_steps_are_read_between_bursts[True]` allows an action error of 1 frame instead of 0.5. It was an expected failure, and the file does not show the least wait.
- `test_pending_revert.py`: a cancelled revert restores the gates' history without the steady shares.
- The restart beside an absent node has no limit of 15 s. `test_disks_from_before_a_restore...` runs one node instead of three.
- On a disk from before the upgrade, the administrator's older log can resume the pool, and `pool reconcile` then returns, before a site's log replaces it. The test waits for that head.
- No test gives a site a forged proof of a version 2 round.
- The test of a node that is killed at nine tenths of an upload is new, and waits for the mirror before the kill. It bounds the loss only for a mirror that keeps up.

## Checks of new tests, and wrong guesses

Four mutations each failed a test: a constant founding nonce, a node that does not wait for its founding, an archive marker without its round, and a marker outside the pool log.
The constant nonce passed the test of reinstalled nodes, and failed only that of the nonce. The restored assertions that showed no bug were not mutated.

I took the re-stated test of oscillation for weaker, and raised `typical_gain` for six rounds. Honest weights fell to 0.34. But the old test left that value alone, and raised gains without raised deltas cannot occur, so I dropped my version.

## Second reading: from `e86074b4` to the feature freeze

**This reading is a model's too,** one that wrote none of the changes. It read the diff of each test file that lost or changed a line, and of the files that only gained lines it read those that changed
a table or an existing test. It read no new test file as a whole. No test file was deleted.

| Test | What had changed | Now |
|---|---|---|
| `deterministic/checker.py`: a slot's first write | Any progress of 1 passed, so also an answer or a verdict in a slot that was never saved | Only a pin or a save passes |
| `deterministic/test_cross_check.py`: a lost region | It required only the deltas that were decided before the fault. The substitute could add those of the next 5 s at any time. | Each addition after the limit must belong to a verdict after it |
| `node/cluster/test_restore.py`: lost weights | Its wait also matched a partial file, whose name now has the digest, so the deletion could race with the rename | It waits for the committed file. It must delete an update and two revisions' weights, since either of those rebuilds the head. |

These follow a deliberate change of the product, and are weaker or different:

| Test | Change |
|---|---|
| `site/test_scene_differences.py` | One scene may have 0.2% of its examples changed, instead of none. Over 99% of the changes must be exact, instead of a squared error below 2%. The least sample fell from 8,192 to 4,096. One expected failure passes. |
| `alignment/test_wide_latents.py`, `site/test_disclosure_policy.py` | A default site accepts the latent and the predictor of `large`. The declined cases moved to the new limits. |
| `deterministic/checker.py`, `deterministic/recovery/checker.py`: answers | An etcd record with the right hash may replace an answer's blob until the last answer or a verdict. `test_inline_answers.py` has the control. |
| `deterministic/blobs.py` | The simulator waits for the write of derived weights and rebuilds none. **So no schedule crashes a node between a publication and that write.** |
| `node/test_leadership.py` | The leadership leaves node 4 after the loss of nodes 0 and 1 |
| `site/test_site_model.py` | The largest report has the site's limits, and its own limit rose from 2,048 to 3,072 bytes |
| `storage/blobs/test_maintenance_plan.py` | It also expects the round whose weights leave use |

These are as strict as before, or stricter:

| Tests | Change |
|---|---|
| `deterministic/mutations.py` | Eight seeds changed, and each must still show its violation. Four timer mutations also remove the second region's confirmation, which hides them. `test_round_clock.py` has the jump after a restart directly. |
| `audit/test_harm.py`, `deterministic/test_node_loss.py`, `node/test_log_entries.py` | Three expected failures pass within their limits. The first also compares with the honest sites alone. |
| `node/test_pipelined_commitments.py`, `deterministic/test_unchecked_slots.py` | The same faults with a deferred pin. The conflict runs with and without a started pin. |
| `deterministic/test_signatures.py`, `nodes.py`, `test_node_faults.py`, `recovery/test_scripted_outages.py` | Signed requests in the setup, and the same assertions. One reverted variant must disable a further check. |
| `aggregation/test_context.py`, `protocol/test_vrf.py`, `storage/test_congestion.py` | They assert more |
| `node/test_fills.py`, `logs/test_site_logs.py` | A pool for each test; one thread, the former default |
| `test_accumulator.py`, `test_member_writes.py`, `test_backup.py`, `test_reputation.py`, `test_capture_stamps.py`, `test_changed_logs.py`, `test_encoder.py`, `test_formats.py`, `test_optional_columns.py`, `test_reencoded_copies.py`, `test_stored_sites.py`, `test_exports.py`, `site_process.py`, `evaluation.py` | Only names, arguments and mocks |

There is one new expected failure, `test_wrong_timeouts.py::test_answer_that_the_receiving_host_replaces_is_no_offense`. It is a known issue.

The same reader checked the rebuilt weights, the deferred pin, the local reads, the spare regions, the growth and the sampled logs against the promises. Two tests failed before their fixes:

- `test_growth.py::test_growth_between_two_attempts...`: a node cached the converted base by the round and the base alone. After a second growth before the round opened, it proposed or expected weights of the earlier model.
- `test_large_logs.py::test_copies_of_a_named_episode...`: in sampled logs, a copy of an episode that `held_out` names was trained on, which 0.4.0 prevented. Each batch now gets the keys of the evaluation batch's named episodes.

Read, but not reproduced: in sampled logs, nothing stores a training side. So an episode that was trained on as one of over three runs of a script in its batch can be held out by a later evaluation batch that has fewer runs.

## After the feature freeze: from `54adee94` to `941e9d58`

**This reading is a model's too,** one that did not write `941e9d58`, `d08e7acd` or `406cddfc`. Two fault tests failed because the nodes delete weights that a snapshot and updates replace, and `941e9d58` exempted such weights from their checks.
Both checks then ran on a mock chain of 34 revisions, with one blob missing at a time. Both still report a lost update, the genesis and the snapshot at revision 32. **But as of that commit, both exempt more than the storage rules allow:**

| Missing weights | `promise_check`: `check_redundancy` | The testbed's wait for repair |
|---|---|---|
| The head's | **Not reported** | Reported only until the next publication, and the new head is not checked |
| The best revision's | **Not reported** | **Not reported** |
| The first snapshot after a growth | Reported | **Not reported:** it compares the size with the converted base, not with the base revision |

In each case the checks still require blobs that rebuild those weights, so they miss a failed repair and no loss. The other changes to existing tests are as strict as before, or stricter.
`test_slow_founder.py` mocks `wait_for_tick` instead of `sleep`, with the same assertion. The simulator's blob store raises a subclass of its former error if a majority lacks a blob, as the real store does.
The proxy of `test_store_logs.py` counts a body before it sends it.

Both checks now also require the current head's and the best revision's weights, and decide on a snapshot from the round's record. That reader wrote the change, and with it the mock reports every case above.

## Every deleted test, by its successor

On `cb9769ab`, 163 test functions of 0.4.0 no longer exist under their name. A model that wrote none of the changes listed them by script. It read about 20 whose successor was unclear,
and about 90 successors; the other rows rest on the names and on the readings above. `test_` is left out. **One fault had no test:** a single node's snapshot from before a growth, an expected failure in 0.4.0.
It is now `test_old_disks.py::test_a_snapshot_from_before_a_growth_serves_no_old_head`, which passes. With the other two nodes running, one manual run showed that the old node rejoins them.

| Old file, and how many | Successors, or why the fault cannot occur |
|---|---|
| `test_old_disks` 9, `test_start_check` 4, `test_rollback_proof` 3, `test_damaged_metadata` 2 | `a_pool_from_snapshots_opens_no_round_before_its_sites_have_answered`, `a_majority_publishes_nothing_before_its_sites_have_answered`, `the_newest_change_of_a_member_outlives_a_rollback`, `disks_from_before_a_restore_adopt_its_members`, `metadata_that_is_older_than_the_blobs_continues_the_chain`, `which_report_supersedes_a_serving_pool`, `upgrade_on_a_snapshot_that_lacks_a_revision_of_the_earlier_release_keeps_it`, and the new test |
| `test_reconciliation` 10 | `commands_that_the_recovery_would_undo_are_refused`, `recovery_that_is_killed_among_many_lost_rounds_completes_them`, `supply_endpoints_read_no_body_outside_a_recovery`, `revisions_of_an_abandoned_site_keep_their_numbers_or_are_named`, `site_that_joined_after_the_backup_is_awaited`, `stalled_uploads_of_a_site_do_not_block_the_administrator`, `suspension_in_the_newest_round_is_recovered`, `backup_with_altered_members_is_refused`, `restore_across_an_upgrade_keeps_the_later_revision_and_settings` |
| `test_restore` 6 | `older_log_that_arrives_later_displaces_nothing`, `site_that_has_lost_its_log_does_not_resume_the_pool`, `key_that_was_replaced_after_the_backup_stays_replaced`, `repeated_upgrade_stores_the_log`, `revert_in_the_restored_pool_is_refused_until_the_recovery`, `tampered_uploads_are_refused` |
| `test_backup` 4 | `log_of_a_backup_is_not_older_than_its_members_and_history`, `pool_that_enters_a_recovery_during_a_backup_replaces_no_backup`, `pool_that_has_abandoned_a_revision_replaces_no_backup_that_has_it`, `recovery_waits_for_an_unreachable_archive` |
| `test_start_state` 13, `test_repeated_installation` 8, `test_foreign_disks` 3 | `a_restore_that_is_copied_over_a_surviving_machines_data_is_refused`, `a_restore_that_is_installed_again_erases_no_record`, `a_restore_of_an_earlier_release_keeps_only_a_node_set_that_it_has_hashed`, `the_node_set_of_an_earlier_release_is_verified_and_migrated`, `a_damaged_node_set_is_refused`, `no_damage_to_an_owner_file_makes_a_node_refuse_its_own_disk`, `a_replacement_refuses_a_disk_without_an_owner`, `a_running_node_claims_an_etcd_directory_that_it_creates_again`, `a_replacement_takes_part_in_the_first_start`, `reinstalled_nodes_never_serve_the_same_pool_again`, `a_reinstalled_minority_rejoins_and_founds_no_second_pool`. The owner file's vector is only read now. |
| `test_checkpoints` 6, `test_checkpoint_routes` 1, `test_member_writes` 1, `test_format_vectors` 1, `test_route_guards` 1 | Nothing is merged any more: `replay_of_concurrent_writers_gives_the_stored_records`, `held_changes_apply_to_the_adopted_records`, `only_the_pool_decrypts_an_intact_entry`, `entries_show_neither_a_member_nor_the_kind_of_its_change`, `recovering_pool_accepts_any_log_that_a_witness_can_download`, `recovery_takes_the_uploads_of_a_site_that_is_revoked_during_their_bodies`. Any key may upload a signed log, so a revoked auditor is no longer refused there. |
| `site/test_client` 4, `test_revoked_site_report` 1 | `site_stops_at_a_pool_that_has_skipped_rounds_since_a_rollback`, `delta_is_submitted_while_the_log_request_stalls`, `number_of_best_weights_copies_is_bounded`, `refused_session_does_not_cancel_an_upload_in_progress` |
| `test_prover` 3, `test_changing_trace` 4, `test_damaged_round_files` 3, `test_damaged_trace` 1 | No seed is stored: `a_second_seed_is_refused`, `concurrent_calls_answer_only_one_of_their_seeds`, `second_challenge_is_refused_after_restart_and_failover`, `valid_proof_for_another_earlier_answer_is_refused`, `site_passes_the_audit_after_a_kill_during_an_answer` |
| `test_settings_copy` 2, `test_directory_sweep` 1, `test_state_checksum` 1 | `laxer_limit_needs_apply_and_a_stricter_one_does_not`, `site_recovers_from_a_changed_digit_of_a_limit_and_names_its_file`, `checksums_of_the_previous_release_are_verified` |
| `test_upgrade` 12, `test_rolling_upgrade` 1, `test_stored_state` 2, `test_revert_records` 1, `test_site_anonymity` 2 | No old round continues: `round_that_the_upgrade_interrupts_gives_each_receipt_a_verdict_and_no_penalty`, `site_of_an_earlier_release_is_told_to_upgrade_and_gets_no_penalty`, `upgrade_names_the_sites_that_have_yet_to_upgrade`, `backup_of_an_earlier_release_is_restored_and_upgraded`, `three_nodes_and_their_site_daemons_continue_the_chain`, `no_reply_names_another_site`, and those of similar names in `tests/release/` |
| `test_mixed_releases` 1, `test_ledger_catalog` 3, `test_links` 2, `test_round_clock` 1, `test_transfer_monitor` 1, `test_archive_markers` 1, `test_archive_faults` 1, `test_site_model` 1, `test_metadata_checksums` 1 | They need a running node of an earlier release. What remains of them: `nothing_expires_until_every_node_has_published_its_retention`, `first_eviction_needs_the_markers_of_a_majority`, `links_of_a_silent_node_count_as_broken`, `time_runs_only_while_a_majority_has_an_api_worker`, `an_interrupted_conversion_of_an_earlier_database_is_repeated`. The rounds that 0.2.0 expired are [still weaker](#still-weaker). |
| `test_old_formats` 3, `test_round_timer` 2, `test_audit_sampling` 1 | In version 5: `forged_probe_embedding_suspends_from_version_3`, `round_timeouts_count_as_abandoned_audits_after_the_allowance`, `old_pool_with_the_genesis_weights_learns_half_as_fast_as_a_new_one`, `answers_share_one_timeout`, `deadline_that_does_not_fit_the_interval_is_shortened`, `delta_that_crafted_inputs_steer_to_a_random_target_passes` |
| `test_stripe_faults` 2, `node/test_slow_nodes` 3, `blobs/test_slow_nodes` 1, `test_peer_health` 3, `test_slow_founder` 1, `test_congestion` 1, `test_relay` 1 | `error_that_one_node_repeats_in_every_encoding_is_not_published`, `reduction_whose_stripes_stop_arriving_is_repeated`, `deltas_are_spread_evenly_and_only_those_of_a_lost_node_move`, `writes_avoid_an_excluded_node_without_voting_against_it`, `the_probe_timeout_grows_with_the_election_timeout_and_the_round_trip`, `only_a_long_path_gets_bbr`, `partition_holds_back_only_the_traffic_between_its_sides`. The marker files are gone. |
| `test_uploads` 2, `test_resumed_answers` 1, `test_admission` 1, `test_request_bodies` 1 | `concurrent_stream_with_other_bytes_cannot_change_the_blob`, `mirror_yields_its_space_and_ends_with_its_round`, `transfers_resume_after_each_cut`, `repeated_commitment_can_move_to_another_node`, `large_body_arrives_whole_and_keeps_the_connection`. An interrupted answer now keeps its working copy on purpose. |
| Nine files of `logs/`, 18 | Each guess became an assumption or an option: `frames_around_a_backward_clock_step_are_left_out_and_named`, `nv12_layouts_of_equal_size_need_an_assumption`, `camera_with_almost_no_motion_is_used_once_it_is_declared_static`, `site_keeps_its_camera_if_only_the_other_has_enough_transitions`, `video_with_more_frames_than_rows_needs_its_assumption`, `episode_with_unwritten_frames_is_named`, `generic_camera_key_matches_a_named_camera_only_by_the_option`, `runs_of_one_script_are_held_out_only_by_name`, `larger_unit_is_refused_unless_the_unit_is_declared`, `libero_copy_without_attributes_needs_its_conventions` |

## The last changes: from `482525fb` to the code freeze

**This reading is a model's too,** one that wrote none of the changes. It compared the syntax tree of every modified test file, and the merged fixtures with the deleted ones. No test was deleted, and no timeout, seed or workload was eased.

| Test | Change | Finding |
|---|---|---|
| `tests/support/`: `PoolFixture` | It replaces `ApiPool` and `TrainingPool`, and the setup of `LivePool` | The same definitions, timeouts, worker counts and witnesses |
| `test_large_logs.py`: another unit in a later batch | The factor is 1/1000 instead of 57 | A new test has 57, and requires that all training ends |
| `test_dashboard_statements.py` | The silent node is also in `lost_nodes` | `test_dashboard_alarms.py` has the former case |
| `test_accumulator.py` | 1 concurrent evaluation of 300 million weights instead of 2 | A tighter memory bound |
| `test_wrong_timeouts.py` | A replaced answer passes, with a control and a forger | Stricter. A dropped answer is a new expected failure. |
| `mutations.py` | Two edits follow the code | The search still finds both defects |
| `tiers.py` | Eight entries moved to the slow tier | Unchanged tests, which CI runs |

Of 17 mutations of the new code, 15 failed a test. The two others would each let a forger avoid its offense: the receiving node accepts any spelling of an answer's target, and the regions ignore a key rotation.
The product was right in both, and only its helper functions had tests. `test_answer_target_that_the_regions_would_not_verify_is_refused` and `test_offenses.py` now fail under them.

The same reader traced the client's retries, the answer signatures, the selection of checking nodes, the abort for lost pieces, the union of outages, `node/rpc.py`, the memory budget's lock order, the export without a copy,
the batched reads and the rules for sampled logs, and found no fault. Every fetched blob is still hashed. `resize_frames` ran under ASan and UBSan on all 85,683 shapes with sides up to 13 and 0 to 2 frames.

Of the [case scripts' copies](case-scripts.md), two could not show their bug, and were rewritten. In `etcd_damage.py`, 50 concurrent writes shared one Raft entry, so the log stayed too short for a transfer of the database.
In `slow_checkpoints_block_reconcile.py`, the administrator's log was too small to need an upload permit. Three copies follow a change of the product and are not as strict:
`lerobot_unfinished_session.py` needs `--assume`, `follow_exits_without_checks.py` accepts exit 0 with "Not checked", and `key_rotations_block_reissue.py` rotates 1,700 times instead of 4,000.

The same reader then read the changes up to `83ab165b`, without running them. `hang_disks` in `test_slow_nodes.py` hangs the same calls, and only waits for them at its exit.
The test that two of eight sites are no group became one of four in ten, which the new minimum of 16 organizations implies. The corrections of the [promise check](promise-check.md) hide no fault that we found, but it covers less:

| Change | Finding |
|---|---|
| `old-disk` always runs `pool nodes --wait` | The manual requires it only after a rotation of the node's key. So the check no longer shows that an old disk rejoins without a command; `test_recovery.py` does. |
| `heal` waits for the scrubber | Right for a second fault. Until then, a node's complete repair says nothing about corrupt pieces that nothing has read. |
| `check_regions` exempts a pool of one region | The exemption begins with the command that shrinks the pool, and so somewhat before the switch |
| `readers` follows a second round | The same assertions |
| `distant-regions.toml` has 4 rounds and 7 sites | It lost the old disk of a distant region, which last passed on `1cb87024`. The suite also lost `wrong-writes`. |
| `margins` is deleted | Only `test_margin_campaign.py` checks the stated failure margin |
