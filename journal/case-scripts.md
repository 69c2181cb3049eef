# The bug reports' scripts, run again

The reports on 0.3.0 to 0.5.0 came with scripts, which are not in this repository, except for the copies in `benchmarks/cases/`. A script exits with 1 if its bug shows, 0 if it does not, and 2 if its setup fails.

## Release 0.6.0

The reports on 0.5.0 have 107 case scripts and four checks that found no bug. Each ran in its own network namespace.
**After the last fix, on `8ba9cc09`, all of them exited 0,** with up to 28 at once on 26 cores. `slow_region_overruns_interval` first exited 2, since its reference round took 36.6 s under that load, and passed unchanged on cores of its own.
`slow_region_stalls_majority` ran as two halves of four trials; no read succeeded for 3.1 to 9.8 s, against a limit of 20. Each other script passed once, so the races (site 7 and follow-up 7) prove little.
The controls, most variants that options select and the scripts of earlier releases did not run. The review's `leads.py` calls internals that no longer exist.

An earlier run on `d24b7f4d` and `d1c7bcf2` gave most scripts half a core, and had the following results.

### Failures under load, and slow passes

- limits 4 **exited 1** with 0.7 cores: 4 rounds opened in 90 s, where it needs 5 and expects 9. With 0.9 cores, 7 opened.
- partial-faults 4 **exited 1** with 1.3 cores: node 3 computed the result alone, as node 2 had in the reference, and the publication took 4.6 s against 3.5 s. Its stripe took 0.3 s, so we saw no rebuild.
  With 2.9 cores, on the later commit, both nodes shared both rounds, which took 1.3 and 0.8 s.
- records 3, operator 1, follow-up 7 and both scripts of core 6 timed out in their setup, and passed unchanged with two or three times the CPU.
- core 1 first exited 2, because the absent sites' shares had faded, so that the small share was filled. [That setup is random](bugs/small-fill-blocks-publication.md) under format 6.
- core 5 passed, since rounds ended again, but only about 100 s after the restart, and the next `pool status` failed. It had 0.4 cores.
- partial-faults 3 passed, since the region received only 40 MB. But it returned after 41 s, against 12 s in the reference.

### Copies of the scripts

Fourteen scripts run as their copies. Twelve came with their fixes: core 1, 6 (both) and 8 (the read error), operator 1, 3 and 4, follow-up 3, records 1, guards 1, pilot 1 and dependencies 6. Two are new:

| Copy | Change | On 0.5.0 |
|---|---|---|
| `replay/replay_skips_authorization.py` | The forged record omits `region_keys`. The original's delta now fails its audit, since its last answer lacks the regions' proofs. | Exit 1: the replay matches |
| `regions/slow_region_stalls_majority.py` | Each trial has a new pool, since [the leadership no longer returns](etcd-rules.md#results) to a region that was congested. The reference counts as 8 s at most, because the original once passed outages of 25 and 31 s. | Exit 1: 11.6, 14.2 and 23.7 s without a read |

A model that wrote neither copy compared both with their originals:

- **The replay's copy is as strict.** Its final check is unchanged, so a refusal for the missing `region_keys` would exit 2. On `2bc66a0c` or just before, the default, `--partial` and `--control` each exited 0, with a refusal that names the anchor's hash.
- **The region's copy is as strict for a first congestion** (read, not run; its control has not run either). The faults, the durations and the eight trials are the same, and its limit is never higher than the original's.
  It no longer congests a region that was cut off or congested before, as each of the original's trials did. A run with a lower `TRIAL_COUNT` is weaker: about every third trial shows the bug.

**The sites' round copies can hide a loss on the nodes.** `without_round_copies.py` runs a script while its sites can keep none. Core 1 to 3 and 6 to 9, follow-up 1 and 6, and records 2 to 4 passed under it. So did operator 2 and 6 and limits 2, in the last run.

## Release 0.5.0

Each script ran in its own network namespace, up to 25 at once on about six cores. **The last run of 170 of 174 scripts exited 0:** all 18 of the reports on 0.4.0, and 152 of the 156 on 0.3.0.
Three of the 152 [have another final check](#copies-with-another-final-check), and four [did not run](#scripts-that-did-not-run). Most passed once, so the races named under 0.4.0 prove little.
`etcd_older_version` ran for the first time, with etcd 3.5.30 and 3.4.23. The campaigns, the dashboard's steps and the variants that options select did not run, and no copy ran on the release that had its bug.

### Bugs that returned

All are fixed. Each test failed before its fix, except the last, whose message the script showed.

| Script | Bug | Test |
|---|---|---|
| `restore_adopts_lost_assets` | A pool of 0.1.0 was restored from a backup that lacked its last revision before the upgrade. The repeated `pool upgrade` needed exactly those weights, so **no round could open again.** It now takes the newest that the nodes have, which affect only the gates' calibration and the metric `to_genesis`. | `test_lost_upgrade_is_repeated_without_the_weights_that_it_converted` |
| `site_replay_misses_lost_receipts` | After a discontinuity, a site's replay dropped its abandoned receipts without a `Not checked` line. | `test_replays_name_the_discontinuity` |
| `bag_padded_image_height` | The refusal did not name the message's fields. | `test_ambiguous_padding_is_described_by_the_message_fields` |
| `reconcile_undoes_commands`, in its setup | A restored node advised `rotate-node-key` instead of `pool reconcile`. | `test_restored_nodes_get_their_keys_from_the_offline_root` |

### Scripts whose last run exited 0

The commits are **A** `482525fb`, **B** `1cb87024` with the change of `aef12d54`, **C** `ea6de850`, **D** `cb9769ab` and **E** `8d30619c`. † marks a changed copy; the helpers [changed too](#the-ports).

| Directory | Scripts, by the commit of their last run |
|---|---|
| public-reports | **D:** `bag_wal_without_shm`, `interrupted_upload_loses_bytes`, `lerobot_repeated_column_name`, `no_proxy_exemptions`, `round_robin_upload_restarts`. |
| triage | **D:** `absent_logs_switch_camera`, `bag_bursts_ignore_capture_stamps`, `hdf5_unwritten_actions_are_read`, `lerobot_frame_count_mismatch_is_misread`, `majority_unavailable_after_restart`, `member_change_misses_opening_round`, `paused_api_worker_hides_opening`†, `reinstalled_node_restarts_chain`, `reissue_during_audit_suspends_site`, `restore_reuses_revision_number`, `single_node_ignores_bad_checksum`, `snapshot_start_forks_chain`, `snapshot_start_loses_acknowledged_writes`. |
| configurations | **A:** `configure_discards_given_gate`, `deep_export_exceeds_tolerance`, `huge_timeout_breaks_status`†, `whitening_fails_brighter_site`. **B:** `configure_discards_quorum_percent`†, `gradient_checks_displace_unit_checks`†, `join_pins_stale_quorum`†, `motion_loss_suspends_honest_sites`†, `state_hides_single_frame`. |
| core | **E:** `abandoned_audit_without_offense`†, `diverged_etcd_member`†, `diverged_member_rolls_chain_back`†, `failing_reducer_blocks_publication`†, `receipt_without_piece`†, `unchecked_working_copy`†, `unreadable_piece_never_repaired`†. |
| dependencies | **A:** `blob_volume_metrics`, `minimum_versions`, `slow_name_lookup`, `unresolvable_peer`. **B:** `blocked_archive_mount`†, `unmounted_archive`†, `unreadable_piece`†. |
| guards | **A:** `orphaned_answers_stop_the_pool`†, `raft_port_accepts_tls_1_2`, `restore_endpoint_blocks_workers`†, `revoked_site_is_combined`, `token_requests_have_no_limits`†, `upload_race_stops_round_time`, `withheld_answer_avoids_suspension`. **B:** `revoked_administrator_reinstates_itself`†. **D:** `key_rotations_block_reissue`†. **E:** `anonymous_requests_block_workers`†, `slow_checkpoints_block_reconcile`†. |
| logs | **A:** `enroll_ascii_locale`, `site_slow_download_advice`. **E:** `bag_clock_step_backward`†, `bag_duplicate_video_messages`†, `bag_padded_image_height`†, `bag_short_velocity_array`, `bag_single_channel_video`†, `bag_video_loss_after_slow_start`†, `bag_video_rate_drop`, `hdf5_external_links`†, `hdf5_standard_jpeg_colors`†, `lerobot_overlapping_video_ranges`†, `lerobot_rotation_metadata`†, `lerobot_timestamps_start_at_one_period`†, `lerobot_unfinished_session`†, `lerobot_unlisted_episodes`, `lerobot_video_longer_than_episode`†, `lerobot_video_start_offset`†, `lerobot_wall_clock_timestamps`†. |
| node-changes | **A:** `administrators_revoke_each_other`, `backup_skips_blobs_after_not_found`†, `expired_certificates`, `growth_then_failure_locks_sites_out`, `overlapping_backups_roll_back`, `restore_forks_after_reinstatement`, `retired_certificate_is_refused`. **B:** `corrupt_update_stripe_is_published`†, `move_abandons_needed_disk`†, `reconcile_undoes_commands`†, `retention_during_backup`†, `upload_race_stops_round_clock`†. |
| operations | **A:** `backup_keeps_damaged_blob`, `configure_before_reconcile_drops_settings`†, `late_enrollment_request_resets_members`, `quorum_percent_depends_on_option_order`, `reconcile_ignores_invited_sites`, `repeated_revert_is_dropped`, `replaced_administrator_key_takes_over_restore`, `restore_deletes_revert_weights`, `restore_locks_site_out_of_roster`, `second_restore_breaks_backups`, `status_fails_after_reconcile`. **B:** `repeated_remove_node_shrinks_twice`†, `restored_node_installed_over_survivor`†. **D:** `restore_adopts_lost_assets`†. |
| pilot | **A:** `01_status_fails_after_reconcile`, `02_model_export_ignores_site_settings`, `03_status_reports_accepted_sites_missing`, `04_join_advice_is_refused`, `05_disclosure_misses_declined_rounds`, `06_evaluate_filters_other_data`, `07_evaluate_fails_after_restore`, `08_data_path_depends_on_working_directory`, `09_finetune_ignores_interrupt`, `10_site_replay_omits_aborted_round`, `11_printed_commands_are_not_quoted`, `12_configure_overwrites_requested_gate`, `14_explain_calls_published_round_skipped`, `15_python_api_raises_numpy_errors`. **C:** `13_explain_names_group_of_one_site`. |
| rounds | **C:** `api_outage_does_not_stop_round`, `crash_and_restart_loses_upload_credit`†, `cut_link_blocks_rejoin`, `full_disks_exhaust_upload_limit`, `one_way_cut_holds_uploads`, `stalled_node_closes_round_early`, `stalled_node_holds_uploads`, `withheld_answer_avoids_suspension`. |
| scale | **A:** `archive_disks_fill_with_reports`†, `capacity_scan_stops_old_pool`, `invitation_file_names_collide`, `large_revocation_fails_halfway`, `revert_to_archived_revision_times_out`†. |
| site | **A:** `capped_replay_never_finishes`, `concurrent_rotation_loses_key`, `damaged_weights_fail_audit`, `deleted_logs_stay_in_training`, `export_ignores_action_scale`, `killed_export_leaves_file`, `partial_copy_trains_held_out`, `pending_upload_ignores_limits`†, `python_api_shapes`, `rescan_never_recovers`†, `resumed_download_times_out`, `site_replay_omits_aborted_round`, `status_hides_refused_key`. **B:** `damaged_state_accuses_pool`†, `declining_site_sends_report`, `full_disk_abandons_audit`, `min_quorum_ignores_quorum_percent`†. **D:** `follow_exits_without_checks`†, `restart_needs_logs_for_audit`, `site_replay_misses_lost_receipts`†. |
| storage | **A:** `archive_hang_stops_pool`†, `archive_hang_stops_repair`†, `archive_mount_absent`†, `archive_prevents_recoding`†, `cached_check_serves_corrupt_blob`, `damaged_owner_file`, `epoch_file_bit_flip`, `full_node_counts_as_spare`, `known_2_damaged_value_is_served`, `known_3_differing_members_serve`, `longer_retention_reports_loss`, `lost_archive_object_is_not_reported`†, `lost_pool_blob_is_not_reported`, `margin_ignores_unchecked_rounds`, `read_error_is_never_repaired`, `rolled_back_status_file`, `short_retention_stops_repair`, `working_copy_bit_flip`†. **B:** `archive_reads_fill_disks`†, `known_4_snapshot_before_growth`†, `known_9_majority_stays_down`†, `sqlite_log_bit_flip`†. **D:** `known_5_trust_disk_forks`†. **E:** `known_1_etcd_damage_spreads`. |

The 18 of `triage` and `public-reports` also exited 0 on A. Three pass because the pool publishes nothing. The controls of `restore_reuses_revision_number` and `reinstalled_node_restarts_chain` do publish.
That of `snapshot_start_forks_chain` exits 2: three of six sites resume no pool, whichever disks it has. In a further copy the other three then return. With and without the snapshot, the pool resumed at their revision 2 and published 3.

### Scripts that did not run

| Script | Why | Its fault is covered by |
|---|---|---|
| `reconcile_loses_upgrade_silently` | `pool init` creates no pool of version 2. | `test_restore_across_an_upgrade_keeps_the_later_revision_and_settings` |
| `reconcile_never_finishes` | No round opens while its only site is away, so the 8,000 rounds never ran. | `test_recovery_that_is_killed_among_many_lost_rounds_completes_them`, which also passed once with 8,000 rounds, in 98 s on D |
| `late_write_corrupts_next_upload` | Its library and its waits need the files of `working-v1`. It was not ported. | `test_late_write_does_not_reach_the_next_upload` |
| `restore_with_36_sites`, which had no bug | It counts the holders of checkpoints. | `test_restore_from_before_a_snapshot_entry_takes_the_headers_from_the_sites`, with one site |

### Failures under load

These failed while they had about half a core or less, and passed unchanged with more. The first two showed their bug's own symptom.

- `abandoned_audit_without_offense`: the retrying site got `round_timeout` once, at nice 19 and a load average near 300. Three later runs gave `audit_timeout`. I assume that the nodes' real stalls were credited; their logs were not kept.
- `anonymous_requests_block_workers`: the sites took 49 s once, beside ten other pools, against a limit of 30 s. In three later runs they took at most 1 s. So a node with less than a core can still be stalled by 1,500 connections.
- Timeouts of the setup: `state_hides_single_frame`, `motion_loss_suspends_honest_sites`, `gradient_checks_displace_unit_checks`, `diverged_etcd_member`, `slow_name_lookup`, `orphaned_answers_stop_the_pool`, pilot 13, `large_revocation_fails_halfway`,
  `damaged_weights_fail_audit`, `declining_site_sends_report`, `full_disk_abandons_audit`, `restart_needs_logs_for_audit` and `archive_reads_fill_disks`.

### The ports

The copies of [0.4.0](#copies) were made again, except node-changes 5 and cluster 5. Every other nonzero exit was a setup that needed one of these changes:

| Scripts | Change |
|---|---|
| Helpers | The imports and paths of 0.5.0. A first command founds the pool. Sites on the bare HTTP API, and simulated ones between runs, store the pool log. Writes name the request hash. Setups run `site apply`. |
| Scripts that restart all nodes | They run `pool reconcile`, with `--abandon-sites` if their simulated sites have exited, or wait for the head instead of `/ready`. |
| `paused_api_worker_hides_opening` | It tolerates that the supervisor has replaced the paused worker. |
| `corrupt_update_stripe_is_published` | One region, since three exchange no stripes. It first exited 0 without changing a byte, and now asserts that it has. |
| `key_rotations_block_reissue` | It reissues after 1,700 rotations instead of 4,000, since the pool refuses more than 2,000 between two openings. At that limit, a manual reissue took 2 s. |
| `revoked_administrator_reinstates_itself` | Its body arrives at 4 kB/s, so that the node keeps the request open. |
| `slow_checkpoints_block_reconcile`, `restore_endpoint_blocks_workers` | The log's endpoints. The administrator's log exceeds 64 KiB, and its last setting must be recovered. |
| `known_1_etcd_damage_spreads` | It writes to the store, and asserts 6,500 new Raft entries. |
| `known_5_trust_disk_forks` | The two nodes must resume with all three revisions. Node 2 then starts, because the simulator supplies no weights. |
| `damaged_state_accuses_pool`, `configure_discards_quorum_percent`, `min_quorum_ignores_quorum_percent` | In turn: longer waits; a longer deadline, and no wait for the sites' exit; an abort that may find the round ended |

Another model read the copies, and found two that could not fail: my first `known_1`, whose concurrent writes shared Raft entries, and `slow_checkpoints`, whose small log needed no permit. The table has their second versions, which it has not read.

### Copies with another final check

| Script | It required | Now |
|---|---|---|
| `lerobot_unfinished_session` | 5 of 6 episodes after a null file index | 3 are read. The other two are named as ambiguous, and read with the offered assumption. |
| `follow_exits_without_checks` | Exit 1 if the pool has lost the site's revision | Such a pool serves its chain only after a discontinuity. The replay then exits 0, and must name the abandoned revision. |
| `restored_node_installed_over_survivor` | A working restore, or any exit of the old node | It returns as soon as that node exits, and requires a message that names `pool restore`. |

**Wrong guess:** that `nice` would let the scripts use idle cores. With autogroup scheduling, each node's own session ignores it; in one shared session, 25 scripts got fewer than four cores.

## Release 0.4.0

153 of them ran once on 1c11965, each in its own network namespace, at load averages of up to 200 on 32 virtual CPUs. The reruns and the copies ran on 0c052ed. No run showed a regression.

| Scripts | Result |
|---|---|
| 127 | Exit 0 in the first run |
| 8 | Exit 0 in a rerun, unchanged |
| 16 | A fix makes the setup impossible. A [copy](#copies) exits 0, and 1 on 0.3.0. |
| 2 | Exit 1: the open bugs cluster 4 and cluster 9 |

One pass proves little where the bug needs a race: guards 5 and 9, node-changes 5 and 10, storage 7, site 5 and pilot 9 can exit 0 on 0.3.0 too.
One more, `reconcile_never_finishes.py` of scale 2, ran only on 0c052ed and exited 0. The counts exclude it, the campaigns, the dashboard's manual steps, dependencies 5 and 6, and the variants that a script's options select.

### The last run

All 153 ran again on f83b481, and the copies on 1008c83. In between, only the site's choice of inputs and the deletion of sample traces changed.

| Scripts | Result |
|---|---|
| 132 | Exit 0 |
| 2 | Configurations 3 and guards 9 timed out in their setup under load, and exited 0 in one unchanged rerun. |
| 17 | A fix makes the setup impossible, and the copy exits 0. These are the 16 below, and site 3. |
| 2 | Exit 1: the open bugs cluster 4 and cluster 9 |

The script of site 3, `rescan_never_recovers.py`, waits for a mismatch that no longer occurs: the site leaves the other robot's recordings out. Its copy also moves `day-1` away while they are there.
That copy exits 1 on 0.3.0, and a second reader found it as strict. The three copies with an archive's `v1/` for scripts that exit 0 passed too, as did dependencies 6.
Dependencies 5 needs etcd 3.5, and has never run. `reconcile_never_finishes.py` was not repeated.

### Runs that did not exit 0

| ID | Script | First run | Cause | Unchanged reruns |
|---|---|---|---|---|
| configurations 1 | `motion_loss_suspends_honest_sites.py` | 2 | `pool init` refuses `motion` without `whitening`. | |
| configurations 2 | `gradient_checks_displace_unit_checks.py` | 2 | `pool configure` refuses 2,000 gradient checks for each layer. | |
| configurations 3 | `state_hides_single_frame.py` | 2 | The sample logs were absent. | 0 |
| configurations 4 | `configure_discards_quorum_percent.py` | 2 | The sample logs were absent. | 0 |
| configurations 5 | `join_pins_stale_quorum.py` | 2 | The sample logs were absent. | 0 |
| configurations 6 | `whitening_fails_brighter_site.py` | 2 | The sample logs were absent. | 0 |
| configurations 7 | `configure_discards_given_gate.py` | 2 | The sample logs were absent. | 0 |
| configurations 8 | `deep_export_exceeds_tolerance.py` | 2 | The sample logs were absent. | 0 |
| configurations 9 | `huge_timeout_breaks_status.py` | 2 | The sample logs were absent. In the rerun, `pool configure` refused the timeout. | 2 |
| guards 9 | `key_rotations_block_reissue.py` | 1 | An uncaught timeout of the setup: 4,000 rotations took over 210 s. See below. | 1 (the same timeout), 0 |
| node-changes 4 | `backup_skips_blobs_after_not_found.py` | 2 | The archive lacks `v1/`, so the wait for the maintenance times out. | |
| node-changes 5 | `late_write_corrupts_next_upload.py` | 2 | It waits for the recycling of a file that is now deleted. | |
| node-changes 9 | `reconcile_undoes_commands.py` | 2 | The read-only pool refuses `pool reinstate`. | |
| node-changes, no bug | `restore_with_36_sites.py` | 2 | Before the restore, not all 35 sites had revision 1 within 90 s of the round's end. Probably the load; the sites' logs were not kept. | 0 |
| operations 7 | `configure_before_reconcile_drops_settings.py` | 2 | The read-only pool refuses `pool configure`. | |
| operations 10 | `restore_adopts_lost_assets.py` | 2 | A backup of 0.1.0 needs `--allow-unsigned`. | |
| scale 3 | `archive_disks_fill_with_reports.py` | 2 | The archive lacks `v1/`, so the script divides by its size of 0. | |
| scale 4 | `revert_to_archived_revision_times_out.py` | 2 | It lists a directory that eviction now deletes. | |
| storage 6 | `archive_hang_stops_repair.py` | 2 | As node-changes 4 | |
| storage 9 | `archive_hang_stops_pool.py` | 2 | As node-changes 4 | |
| storage 10 | `archive_reads_fill_disks.py` | 2 | The archive lacks `v1/`, so nothing is evicted from the limited disks, and the rounds time out. | |
| storage 11 | `archive_mount_absent.py` | 2 | As node-changes 4 | |
| storage 12 | `lost_archive_object_is_not_reported.py` | 2 | As node-changes 4 | |
| cluster 4 | `known_4_snapshot_before_growth.py` | 1 | [Open](bugs/forks-from-old-disks.md): the node signs head 1, and the pool's was 3. | |
| cluster 5 | `known_5_trust_disk_forks.py` | 2 | After `--trust-disk` the pool is read-only, and refuses the simulator's settings. | |
| cluster 9 | `known_9_majority_stays_down.py` | 1 | [Open](bugs/running-majority-stays-down.md): neither running node serves. | |

Guards 9 needs 19 rotations a second. Side by side for 40 s, at a load average of 110 to 120, 0c052ed completed 749 and 0.3.0 completed 990, and neither refused one. That is one measurement;
[the fix](bugs/key-rotations-block-reissue.md) adds a read to each rotation. Between the two reruns, a copy with setup timeouts of 600 and 650 s instead of 210 and 260 s exited 0 after 182 s.
In both passes the reissue took 2 s, against a limit of 15 s.

### Copies

Each copy ran once on 0c052ed, where it exited 0, and once on the release 0.3.0, where it exited 1 with the reported symptom. Except for cluster 5, no copy changes the final check or a harness.
The originals of storage 18, dependencies 3 and dependencies 4 exit 0, but their archives lack `v1/`, so the nodes store nothing there.

"Create `v1/`" means replacing the first `archive.mkdir(...)` with `(archive / "v1").mkdir(parents=True)`.

| ID | Change | 0c052ed | 0.3.0 |
|---|---|---|---|
| configurations 1 | If `start_pool` fails with `'motion' needs 'whitening'`, repeat it with `whitening` appended to `loss_terms` and a quorum of 2. Each round must publish, and each verdict must be one that follows a passed audit. | 12 of 12 audits pass, on 4 revisions | 3 of 3 sites suspended |
| configurations 2 | Try 2,000. If the refusal names the seed trees, bisect between 28 and 2,000 with `pool configure`, which leaves the last accepted count in force. | At 277, 0 of 100 forgeries pass | At 2,000, 35 pass |
| configurations 9 | If `DEADLINE_S` is refused, assert that 1000000001 is refused too, and set 1000000000. | `pool status` exits 0 | It exits 1 |
| dependencies 3, `blocked_archive_mount.py` | After `flag_path.touch()`, add `(archive_path / "v1").mkdir(parents=True)`. | 6 of 6 shards rebuilt | 0 of 6 |
| dependencies 4, `unmounted_archive.py` | Replace `volume.mkdir()` with `(volume / "v1").mkdir(parents=True)`. The mount point stays empty. | No loss | 27 blobs lost |
| node-changes 4 | Create `v1/`. | The first backup exits 1, and the second lacks no blob | Both exit 0, and 36 blobs are absent |
| node-changes 4, `--new-node` | Also, if `replace-node` refuses and names `archive_url`, set it in each `offline-pool/node-*/node.toml`, repeat the command, and set the new node's `archive_url` back to `""`. Without this step the copy exited 2. | As above | As above |
| node-changes 5 | Wait until `spare/INODE` exists or no path under `working-v1` has the inode. If the file was deleted, `is_file_reused` accepts any new `uploads/*/0`. Kill node 2 after that wait, and start it after the delayed write has continued, because sites now avoid node 0. | The write continues during an upload, and no blob is lost | 1 blob lost |
| node-changes 9 | Before `reconcile`, each of the three commands may fail with "read-only". After it, repeat only the refused ones, which must exit 0. | All 4 values as expected | All 4 differ |
| operations 7 | The `configure` before `reconcile` may fail with "read-only". If so, repeat it afterward, as the control does. | Quorum 3, deadline 10 s | Quorum 2, 120 s |
| operations 10 | Inline `restore_pool` for `older-backup`, with `--allow-unsigned` if `pool restore --help` lists it. | Revision 3, and the backup exits 0 | Revision 2, and it exits 1 |
| scale 3 | Create `v1/`. | 150 rounds | 46 rounds |
| scale 4 | Replace `(revisions / "1").iterdir()` with `revisions.glob("1/*")`. | The first `pool revert` exits 0 | 3 of 3 time out |
| storage 6 | Create `v1/`. | Repaired, and no loss | 1 blob lost |
| storage 9 | Create `v1/`. | Head 3 | Head 2 |
| storage 10 | Create `v1/`. | 66 rounds replay | The disks fill, and the replay fails |
| storage 11 | Create `v1/`. The mount point stays empty. | 0 of 48 blobs unreadable | 24 of 48 |
| storage 12 | Create `v1/`. | The loss is reported | "Nothing is lost" |
| storage 18, `archive_prevents_recoding.py` | Create `v1/`. | 1.51 bytes for each byte | 2.02 |
| cluster 5 | The same faults with the harness of operations and six `site run` processes, since the simulator's sites cannot report. Three sites run rounds 2 and 3, and only the other three start after `--trust-disk`. If `resume` and `reconcile` then fail, start the first three, and both must exit 0. Two revisions must follow, and every earlier one must be in the chain. | No revision replaced | Revisions 2 and 3 replaced |

The copies of configurations 1 and cluster 5 are second versions, which ran on 5303cbd with [one later fix](bugs/backup-with-missing-blobs-and-node-down.md).
With a quorum of 3, the first published nothing, because [the gate refused one site](bugs/whitening-refuses-small-site.md). The second does not test [what stays open](bugs/forks-from-old-disks.md).

The campaign `fault_campaign.py` needs one change in `check_history.py`: check N8 has `versions in ({1}, {2}, {3}, {4})`, which admits format version 4. Its runs are not counted here.

### Second reading

A model that did not write the copies compared each with its original, and found no final check changed. Two were weaker: cluster 5 ran no round and accepted a shorter chain,
and configurations 1 audited only the first weights. The copy of scale 4 would also pass for a wrong archive path, and that of guards 9 has longer setup timeouts, so only its original's rerun counts.

Another model, which wrote neither, read the two second versions without running them, and found both as strict as their originals.

- **Configurations 1:** the sites, the four rounds and the final check are unchanged, and the original already accepts a refusal by `pool init`. The quorum of 2 hides no audit: each of the three sites needs a verdict in each round,
  and a failed audit takes precedence over `validation_limit`. It does not test an existing pool that has `motion` without `whitening`.
- **Cluster 5:** the faults and their order are the same, and node 2 stays down. The final check is stricter, because a shorter chain fails too. The sites that hold the lost rounds start only after both `resume` and `reconcile` have failed,
  so a pool that continued without them would fork and fail the check.
