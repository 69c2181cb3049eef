# The bugs of 0.3.0

Every bug that was found in 0.3.0 or in its fixes, with its outcome. Each linked entry says who found it, how it showed, the cause, the fix, the test and the cost.
The [known issues](../../README.md#known-issues) describe what is open. The tests are named as in 0.4.0; [their successors](../changed-tests-0.5.0.md) are listed apart. An ID names a tester's report and a number in it; the first pass tested 0.3.0, and the later passes the fixes.

## What the fixes cost

`taskset -c 0-15 python benchmarks/rounds/close_round.py burst --sites 50 --repeats 1` ran on an idle machine of 32 virtual CPUs on a shared host, alternately for 0.3.0 and f83b481, which
evaluates each delta twice and encodes each stripe on two nodes. Every delta was accepted and every replay matched.

| | 0.3.0 | f83b481 |
|---|---|---|
| `round_s` | 3.10, 2.63, 2.77, 2.64 | 4.12, 3.94, 3.98, 3.49 |
| `burst_s` | 2.77, 2.37, 2.49, 2.35 | 3.79, 3.64, 3.65, 3.23 |
| `publish_s` | 0.32, 0.27, 0.29, 0.30 | 0.53, 0.52, 0.50, 0.53 |
| `cpu_s_per_delta` | 0.69, 0.61, 0.62, 0.60 | 1.20, 1.11, 1.03, 0.89 |
| Largest node, GB | 1.14, 1.13, 1.16, 1.18 | 1.23, 1.20, 1.22, 1.22 |

The median round is 46% longer, and a delta takes 75% more CPU time. Earlier comparisons by the same method:

| Commit | Repeats | `round_s` | Of 0.3.0 |
|---|---|---|---|
| c8a545c | Nothing | 3.62, 2.67, 2.53 | 2.95, 3.57, 4.23 |
| 1c11965 | Both, on the same node | 3.80, 3.84, 3.95 | 3.36, 3.29, 2.97 |

## Outcomes

| ID | Outcome | Entries | Tests, in `tests/` |
|---|---|---|---|
| 60 fps video, first row trimmed | [fixed in 0.5.0](../log-assumptions.md) | [subsampled-shared-video-refused](subsampled-shared-video-refused.md) | `logs/test_lerobot_alignment.py`, `logs/test_undetectable_faults.py` |
| a fix broke `coframe demo` | fixed | [simulated-attackers-decline](simulated-attackers-decline.md) | `system/test_rounds.py`, `administration/test_demo.py` |
| a lead of the core report | fixed | [evicted-handshake](evicted-handshake.md) | `node/test_connection_guard.py` |
| alert lead | fixed | [upload-errors-raise-no-alert](upload-errors-raise-no-alert.md) | `administration/test_dashboard_statements.py` |
| backup review 1 | fixed | [backup-with-expired-rounds-and-node-down](backup-with-expired-rounds-and-node-down.md) | `node/cluster/test_backup.py` |
| backup review 2 | fixed | [backup-with-missing-blobs-and-node-down](backup-with-missing-blobs-and-node-down.md) | `administration/test_backup_with_node_down.py`, `node/cluster/test_backup.py` |
| clients review 1 | fixed | [copies-count-toward-held-out-minimum](copies-count-toward-held-out-minimum.md) | `logs/test_duplicate_logs.py` |
| clients review 2 | fixed | [camera-rename-ignores-default-camera](camera-rename-ignores-default-camera.md) | `logs/test_camera_rename.py` |
| clients review 3 | [fixed in 0.5.0](../site-manifest.md) | [reencoded-training-episode-held-out](reencoded-training-episode-held-out.md) | `logs/test_reencoded_copies.py` |
| clients review 4 | fixed | [checkpoint-hides-bag-rows](checkpoint-hides-bag-rows.md) | `logs/test_wal_bags.py` |
| clients-c 1 | fixed | [moved-logs-permute-export](moved-logs-permute-export.md) | `site/test_exports.py` |
| clients-c 2 | fixed | [stale-action-rotation](stale-action-rotation.md) | `site/test_exports.py` |
| clients-c 3 | fixed | [extra-column-drops-recordings](extra-column-drops-recordings.md) | `logs/test_mixed_logs.py` |
| clients-c 4 | fixed | [cache-fills-site-disk](cache-fills-site-disk.md) | `site/test_local_faults.py` |
| clients-c 5 | fixed | [unwritable-export-stops-site](unwritable-export-stops-site.md) | `site/test_local_faults.py`, `site/test_agent.py` |
| clients-c 6 | fixed | [damaged-anchor-moves-frame](damaged-anchor-moves-frame.md) | `site/test_exports.py` |
| clients-c 7 | fixed | [restart-on-full-disk](restart-on-full-disk.md) | `site/test_local_faults.py` |
| clients-c 8 | fixed | [unreadable-episodes-file](unreadable-episodes-file.md) | `logs/test_mixed_logs.py`, `site/test_local_faults.py` |
| clients-c 9 | fixed | [quoted-site-limit](quoted-site-limit.md) | `site/test_settings.py` |
| clients-c 10 | fixed | [rotation-ends-following-replay](rotation-ends-following-replay.md) | `administration/test_delta_access.py` |
| clients-c 11 | fixed | [bundle-without-model](bundle-without-model.md) | `administration/test_delta_access.py`, `model/test_export_command.py` |
| clients-e 1 | fixed | [encoder-processes-accumulate](encoder-processes-accumulate.md) | `logs/test_encoder.py`, `site/test_agent.py` |
| clients-e 2 | fixed | [missed-round-permits-error-report](missed-round-permits-error-report.md) | `site/test_limits.py` |
| clients-e 3 | fixed | [site-replay-exceeds-request-limit](site-replay-exceeds-request-limit.md) | `site/test_replay_sources.py`, `site/test_transport.py` |
| clients-e 4 | fixed | [held-out-ignores-step-count](held-out-ignores-step-count.md) | `site/test_agent.py` |
| clients-e 5 | open in part | [queued-download-times-out](queued-download-times-out.md) | `site/test_transport.py`, `node/test_interim_replies.py` |
| clients-e 6 | fixed | [whitened-export-exceeds-tolerance](whitened-export-exceeds-tolerance.md) | `model/test_export.py` |
| clients-e 7 | fixed | [encode-frames-does-not-broadcast](encode-frames-does-not-broadcast.md) | `model/test_export.py` |
| clients-e 8 | fixed | [message-follows-piped-export](message-follows-piped-export.md) | `model/test_export_command.py` |
| clients-e lead: duplicates | fixed | [duplicate-logs-never-fill-buffer](duplicate-logs-never-fill-buffer.md) | `logs/test_duplicate_logs.py` |
| clients-f 1 | fixed | [respelled-columns-permute-export](respelled-columns-permute-export.md) | `logs/test_rescanned_logs.py` |
| clients-f 2 | fixed | [site-blocks-wal-checkpoint](site-blocks-wal-checkpoint.md) | `logs/test_wal_bags.py` |
| clients-f 3 | fixed | [index-cache-keeps-read-errors](index-cache-keeps-read-errors.md) | `logs/test_rescanned_logs.py` |
| clients-f 4 | fixed | [unreadable-file-declines-for-a-day](unreadable-file-declines-for-a-day.md) | `logs/test_rescanned_logs.py` |
| clients-f 5 | fixed | [command-bag-stops-site](command-bag-stops-site.md) | `logs/test_rescanned_logs.py` |
| clients-f 6 | fixed | [growing-bag-leaves-selection](growing-bag-leaves-selection.md) | `logs/test_rescanned_logs.py` |
| clients-f 7 | [fixed in 0.5.0](../site-manifest.md) | [one-large-episode-stops-site](one-large-episode-stops-site.md) | `logs/test_rescanned_logs.py` |
| clients-f lead: action rotation | fixed | [rotation-lost-with-held-out-files](rotation-lost-with-held-out-files.md) | `site/test_exports.py` |
| clients-f lead: bundle | fixed | [bundle-blobs-not-durable](bundle-blobs-not-durable.md) | `administration/test_replay.py` |
| clients-f lead: held-out sides | fixed | [grown-episode-changes-side](grown-episode-changes-side.md) | `logs/test_changed_logs.py` |
| clients-f lead: split bags | fixed | [joined-bag-changes-side](joined-bag-changes-side.md) | `logs/test_changed_logs.py` |
| clients-g 1 | fixed | [rename-skips-other-spelling](rename-skips-other-spelling.md) | `logs/test_column_identity.py` |
| clients-g 2 | fixed | [restore-contradicts-auditor](restore-contradicts-auditor.md) | `administration/test_delta_access.py` |
| clients-g 3 | fixed | [small-data-set-replaces-inputs](small-data-set-replaces-inputs.md) | `logs/test_column_identity.py` |
| clients-g 4 | fixed | [open-report-shows-standings](open-report-shows-standings.md), [redacted-report-confirms-standings](redacted-report-confirms-standings.md) | `administration/test_open_reports.py` |
| clients-g 5 | fixed | [absent-episode-causes-no-rescan](absent-episode-causes-no-rescan.md) | `logs/test_changed_logs.py` |
| clients-g 6 | fixed | [stream-timeout-changes-sides](stream-timeout-changes-sides.md) | `logs/test_changed_logs.py` |
| clients-g 7 | fixed | [unused-joint-drops-frames](unused-joint-drops-frames.md) | `logs/test_optional_columns.py` |
| clients-g 8 | fixed | [wider-unnamed-action-accepted](wider-unnamed-action-accepted.md) | `logs/test_column_identity.py` |
| clients-g 9 | fixed | [tuned-export-stale-after-restart](tuned-export-stale-after-restart.md), [restart-tunes-on-partial-buffer](restart-tunes-on-partial-buffer.md) | `site/test_exports.py`, `site/test_revision_jobs.py` |
| clients-g 10 | fixed | [disclosure-sample-of-previous-round](disclosure-sample-of-previous-round.md) | `site/test_inspection.py` |
| clients-g 11 | fixed | [key-rotation-hides-cosignature](key-rotation-hides-cosignature.md) | `administration/test_delta_access.py` |
| clients-g 12 | fixed | [optional-reply-ends-site](optional-reply-ends-site.md) | `protocol/test_tolerant_decoding.py` |
| clients-g 13 | fixed | [unit-cache-outlives-column-names](unit-cache-outlives-column-names.md) | `logs/test_column_identity.py` |
| clients-g 14 | fixed | [rare-frames-count-five-times](rare-frames-count-five-times.md) | `model/test_variety.py` |
| clients-g 15 | fixed | [expired-open-round-fails-site-replay](expired-open-round-fails-site-replay.md) | `administration/test_open_reports.py` |
| clients-g 16 | fixed | [repeated-reply-ends-replay](repeated-reply-ends-replay.md) | `administration/test_delta_access.py` |
| clients-g leads | fixed | [anchor-creation-race](anchor-creation-race.md), [export-refuses-unused-nan](export-refuses-unused-nan.md), [join-and-disclosure-count-copies](join-and-disclosure-count-copies.md) | `site/test_exports.py`, `site/test_inspection.py` |
| clients-h 1 | fixed | [load-balancer-pins-failed-node](load-balancer-pins-failed-node.md) | `site/test_transport.py` |
| clients-h 2 | fixed | [rotation-reuses-unused-key](rotation-reuses-unused-key.md) | `site/test_enrollment.py` |
| clients-h 3 | fixed | [short-recording-sets-frame-rate](short-recording-sets-frame-rate.md) | `logs/test_bags.py` |
| clients-h 4 | fixed | [stale-export-after-skipped-revert](stale-export-after-skipped-revert.md) | `site/test_exports.py` |
| clients-h 5 | fixed | [stopped-site-leaves-decompressed-bag](stopped-site-leaves-decompressed-bag.md) | `logs/test_bags.py` |
| clients-h 6 | fixed | [declining-site-tunes-on-few-transitions](declining-site-tunes-on-few-transitions.md) | `site/test_revision_jobs.py` |
| clients-h 7 | fixed | [interrupted-sample-leaves-trace](interrupted-sample-leaves-trace.md) | `administration/test_disclosure_sample.py` |
| clients-h 8 | fixed | [unusual-proxy-credentials](unusual-proxy-credentials.md) | `site/test_settings.py` |
| clients-z 1 | fixed | [long-recording-sets-frame-rate](long-recording-sets-frame-rate.md) | `logs/test_mixed_logs.py` |
| clients-z 2 | fixed | [unused-inputs-are-kept](unused-inputs-are-kept.md) | `logs/test_column_identity.py` |
| cluster 1 | fixed | [damaged-metadata-value](damaged-metadata-value.md) | `node/test_metadata_checksums.py`, `node/cluster/test_damaged_metadata.py`, `node/cluster/test_damage_sweep.py`, `release/test_rolling_upgrade.py`, `node/cluster/test_damaged_database.py` |
| cluster 2 | fixed | [damaged-metadata-value](damaged-metadata-value.md) | `node/test_metadata_checksums.py`, `node/cluster/test_damaged_metadata.py`, `node/cluster/test_damage_sweep.py`, `release/test_rolling_upgrade.py`, `node/cluster/test_damaged_database.py` |
| cluster 3 | fixed | [damaged-metadata-value](damaged-metadata-value.md) | `node/test_metadata_checksums.py`, `node/cluster/test_damaged_metadata.py`, `node/cluster/test_damage_sweep.py`, `release/test_rolling_upgrade.py`, `node/cluster/test_damaged_database.py` |
| cluster 4, cluster 5 | [fixed in 0.5.0](../pool-log.md), but for [the forks of 0.5.0](0.5.0.md) | [forks-from-old-disks](forks-from-old-disks.md) | `node/test_start_check.py`, `node/cluster/test_old_disks.py` |
| cluster 6 | open in part | [restore-limits](restore-limits.md) | `node/cluster/test_reconciliation.py` |
| cluster 7, model 26 | open in part | [restore-limits](restore-limits.md) | `node/cluster/test_reconciliation.py` |
| cluster 8 | [fixed in 0.5.0](../pool-log.md) | [old-state-under-restored-node](old-state-under-restored-node.md) | `node/cluster/test_start_state.py` |
| cluster 9 | [open in part](../restart-beside-absent-node.md) | [running-majority-stays-down](running-majority-stays-down.md) | `node/cluster/test_old_disks.py` |
| cluster 10 | fixed | [slow-minorities](slow-minorities.md) | `deterministic/test_node_faults.py`, `node/test_step_down_rule.py`, `deterministic/test_probe_timing.py` |
| cluster 11 | fixed | [slow-minorities](slow-minorities.md) | `deterministic/test_node_faults.py`, `node/test_step_down_rule.py`, `deterministic/test_probe_timing.py` |
| cluster 12 | fixed | [slow-minorities](slow-minorities.md) | `deterministic/test_node_faults.py`, `node/test_step_down_rule.py`, `deterministic/test_probe_timing.py` |
| cluster 13 | no bug | [slow-minorities](slow-minorities.md) | `deterministic/test_node_faults.py`, `node/test_step_down_rule.py`, `deterministic/test_probe_timing.py` |
| cluster 14 | fixed | [etcd-versions](etcd-versions.md) | `node/cluster/test_etcd_version.py`, `node/cluster/test_etcd_quota.py` |
| cluster 15 | no bug | [full-disks-upload-limit](full-disks-upload-limit.md) | `deterministic/test_node_faults.py`, `node/test_round_clock.py` |
| cluster 16 | fixed | [node-change-during-upgrade](node-change-during-upgrade.md) | `release/test_rolling_upgrade.py`, `administration/test_mixed_releases.py` |
| cluster 17 | fixed | [resizer-commits-without-lock](resizer-commits-without-lock.md) | `node/test_cluster_lock.py` |
| cluster 18 | fixed | [moved-node-restarts](moved-node-restarts.md) | `administration/test_interrupted_changes.py` |
| cluster 19, 31 | no bug | [storage-limits](storage-limits.md) | `storage/blobs/test_margin.py`, `storage/blobs/test_maintenance.py`, `storage/blobs/test_resizing.py`, `storage/blobs/test_archive.py` |
| cluster 20 | no bug | [unbounded-round-end](unbounded-round-end.md) | `node/test_stuck_rounds.py` |
| cluster 21 | [fixed in 0.5.0](../trust-chain.md) | [pool-key-rotation](pool-key-rotation.md) | `known_issues/test_pool_key.py` |
| cluster 24 | fixed | [checkpoint-request-cost](checkpoint-request-cost.md) | `node/test_checkpoint_routes.py` |
| cluster 25 | fixed | [shed-granted-permit](shed-granted-permit.md) | `node/test_admission.py` |
| cluster 27 | no bug | [slow-minorities](slow-minorities.md) | `deterministic/test_node_faults.py`, `node/test_step_down_rule.py`, `deterministic/test_probe_timing.py` |
| cluster 29 | no bug | [unshared-credits](unshared-credits.md) | `deterministic/test_node_faults.py`, `node/test_round_clock.py` |
| cluster 30, model 31 | no bug | [upgrade-leftovers](upgrade-leftovers.md) | None |
| cluster 32, model 35 | fixed | [eased-tests](eased-tests.md) | In the entry |
| cluster 33, model 36 | no bug | [eased-tests](eased-tests.md) | In the entry |
| cluster 34, model 40 (upgrade) | no bug | [eased-tests](eased-tests.md) | In the entry |
| cluster 35, model 39 (checker) | no bug | [eased-tests](eased-tests.md) | In the entry |
| cluster 36, model 37 | open in part | [eased-tests](eased-tests.md) | `release/version1/test_forgers.py`, `conftest.py`, `deployment/test_skips.py`, `logs/test_undecodable_frames.py` |
| cluster 37 | no bug | [eased-tests](eased-tests.md) | In the entry |
| cluster 38, model 41 (skips) | fixed | [eased-tests](eased-tests.md) | In the entry |
| configurations 1, configurations 6, model 13 | fixed | [trace-outside-audit-range](trace-outside-audit-range.md) | `audit/test_ranges.py` |
| configurations 2 | fixed | [audit-checks-displaced](audit-checks-displaced.md) | `audit/test_coverage.py` |
| configurations 3 | fixed | [state-hides-frozen-camera](state-hides-frozen-camera.md) | `model/test_variety.py` |
| configurations 7, pilot 10 | fixed | [configure-discards-given-gate](configure-discards-given-gate.md) | `administration/test_recipe_change.py` |
| configurations 8 | fixed | [deep-export-exceeds-tolerance](deep-export-exceeds-tolerance.md) | `model/test_export.py` |
| configurations 9 | fixed | [huge-timeout](huge-timeout.md) | `administration/test_pool_config_file.py` |
| connectors-d 1 | fixed | [other-camera-in-other-format](other-camera-in-other-format.md) | `logs/test_recording_selection.py` |
| connectors-d 2 | [fixed in 0.5.0](../log-assumptions.md) | [hdf5-unwritten-frames](hdf5-unwritten-frames.md) | `logs/test_undetectable_faults.py`, `logs/test_recording_selection.py` |
| connectors-d 3 | fixed | [held-out-below-minimum](held-out-below-minimum.md) | `logs/test_site_logs.py` |
| connectors-d 4 | fixed | [column-spelling-between-recordings](column-spelling-between-recordings.md) | `logs/test_recording_selection.py` |
| connectors-d 5 | fixed | [hdf5-empty-first-demo](hdf5-empty-first-demo.md) | `logs/test_recording_selection.py` |
| connectors-d 6 | fixed | [finetune-selects-other-data](finetune-selects-other-data.md) | `site/test_exports.py` |
| connectors-d 7 | fixed | [new-data-set-swaps-actions](new-data-set-swaps-actions.md) | `site/test_exports.py` |
| connectors-d 8 | fixed | [camera-key-of-other-format](camera-key-of-other-format.md) | `logs/test_recording_selection.py` |
| connectors-d 9 | fixed | [unused-camera-without-episodes](unused-camera-without-episodes.md) | `logs/test_recording_selection.py` |
| connectors-d leads | fixed | [multi-array-axis-labels](multi-array-axis-labels.md), [hdf5-unsigned-action](hdf5-unsigned-action.md), [hdf5-root-frame-rate](hdf5-root-frame-rate.md) | `logs/test_recording_selection.py` |
| core 1 | fixed | [diverged-etcd-member](diverged-etcd-member.md) | `node/cluster/test_damaged_metadata.py` |
| core 3 | fixed | [failed-request-counted-as-piece](failed-request-counted-as-piece.md) | `storage/blobs/test_damage.py` |
| core 5 | fixed | [failing-reducer](failing-reducer.md) | `deterministic/test_node_faults.py` |
| core-c 1 | fixed | [full-node-beside-slow-node](full-node-beside-slow-node.md) | `deterministic/test_stripe_faults.py` |
| core-c 2 | fixed | [recoding-deadlock](recoding-deadlock.md) | `storage/blobs/test_recoding.py` |
| core-c 3 to 6 | fixed | [transient-etcd-read-errors](transient-etcd-read-errors.md), [hung-blob-volume](hung-blob-volume.md), [changed-verdict-inputs](changed-verdict-inputs.md) | `node/cluster/test_transient_read_errors.py`, `node/test_hung_volume.py`, `aggregation/test_context.py`, `aggregation/test_changed_loader_inputs.py`, `deterministic/test_changed_inputs.py` |
| core-d 1 | fixed | [lost-reply-repeats-command](lost-reply-repeats-command.md) | `node/cluster/test_restore.py`, `administration/test_repeated_commands.py`, `node/test_ledger.py` |
| core-d 2 | fixed | [pending-revert-resets-history](pending-revert-resets-history.md) | `administration/test_pending_revert.py` |
| core-d 3 | fixed in format 4 | [cancelled-revert-replaces-best](cancelled-revert-replaces-best.md) | `administration/test_pending_revert.py`, `node/test_ledger_catalog.py`, `administration/test_revert_records.py` |
| core-d 4 | open in part | [wrong-monotonic-clock](wrong-monotonic-clock.md) | `deterministic/test_clock_rates.py`, `node/test_clock_rates.py`, `node/test_round_clock.py` |
| core-d lead: stale revert target | fixed in format 4 | [revert-target-counts-as-stale](revert-target-counts-as-stale.md) | `aggregation/test_version4_rounds.py` |
| core-e 1 | fixed | [hung-uploads-delay-repair](hung-uploads-delay-repair.md) | `storage/blobs/test_archive_faults.py` |
| core-e 2 | fixed | [downloads-use-the-reserve](downloads-use-the-reserve.md) | `node/test_download_copies.py`, `storage/blobs/test_uploads.py` |
| core-e 3 | [fixed in 0.5.0](../one-live-format.md) | [margin-ignores-cut-links](margin-ignores-cut-links.md) | `node/test_links.py`, `node/cluster/test_failure_margin.py` |
| core-e 4 | fixed | [outage-evicts-local-rounds](outage-evicts-local-rounds.md) | `storage/blobs/test_uploads.py` |
| core-e 5 | [fixed in 0.5.0](../one-live-format.md) | [enabling-archive-reports-loss](enabling-archive-reports-loss.md) | `node/test_ledger_catalog.py`, `storage/blobs/test_archive_faults.py` |
| core-e lead: dashboard and archive | fixed | [dashboard-waits-for-archive](dashboard-waits-for-archive.md) | `node/test_dashboard_index.py` |
| core-e lead: evicted base weights | fixed | [site-waits-for-evicted-weights](site-waits-for-evicted-weights.md) | `site/test_unavailable_outcome.py` |
| core-e lead: room for the revision | fixed | [round-opens-without-room-for-revision](round-opens-without-room-for-revision.md) | `storage/blobs/test_round_capacity.py` |
| core-f 1 | open in part | [slow-founder](slow-founder.md) | `node/cluster/test_slow_founder.py` |
| core-f 2 | fixed | [failing-rejoin-holds-lock](failing-rejoin-holds-lock.md) | `node/cluster/test_failing_rejoin.py` |
| core-g 1 | fixed | [eviction-before-archive-fsync](eviction-before-archive-fsync.md) | `storage/blobs/test_interrupted_archiving.py` |
| core-g 2 | fixed | [slow-disks-never-found](slow-disks-never-found.md) | `node/cluster/test_slow_founder.py` |
| core-g 3 | fixed | [full-archive-prevents-recoding](full-archive-prevents-recoding.md) | `storage/blobs/test_interrupted_archiving.py` |
| core-g 4 | fixed | [retention-leaves-temporary-files](retention-leaves-temporary-files.md) | `storage/blobs/test_interrupted_archiving.py` |
| core-g 5 | fixed | [full-disk-newest-log](full-disk-newest-log.md) | `node/cluster/test_slow_founder.py` |
| core-g 6 | no bug | [downgrade-of-a-majority](downgrade-of-a-majority.md) | In the entry |
| core-g leads | fixed | [trial-object-needs-deletion](trial-object-needs-deletion.md), [retention-leaves-trial-objects](retention-leaves-trial-objects.md), [archive-outage-counts-as-loss](archive-outage-counts-as-loss.md) | `storage/blobs/test_interrupted_archiving.py` |
| core-h 1 | fixed | [revoked-key-reads-queued-delta](revoked-key-reads-queued-delta.md) | `node/test_interim_replies.py` |
| core-h 2 | fixed | [replaced-key-cosignature-fails-replay](replaced-key-cosignature-fails-replay.md) | `administration/test_delta_access.py` |
| core-h 3 | fixed | [pending-change-blocks-replacement](pending-change-blocks-replacement.md) | `administration/test_node_replacement.py` |
| core-h 4 | fixed | [snapshot-before-moves-never-rejoins](snapshot-before-moves-never-rejoins.md) | `node/cluster/test_outdated_node_set.py` |
| damage that only a read revealed | fixed | [damage-known-only-after-a-read](damage-known-only-after-a-read.md) | `storage/blobs/test_archive_faults.py`, `storage/blobs/test_margin.py` |
| dashboard 1 | fixed | [growth-shows-errors](growth-shows-errors.md) | `administration/test_dashboard_growth.py`, `administration/test_dashboard_statements.py`, `storage/blobs/test_margin.py` |
| dashboard 2 | fixed | [late-refusal](late-refusal.md) | `node/test_late_uploads.py`, `administration/test_explanation_causes.py`, `administration/test_dashboard_history.py` |
| dashboard 3 | fixed | [explain-names-honest-site](explain-names-honest-site.md) | `administration/test_explanation_causes.py`, `administration/test_dashboard_history.py` |
| dashboard 4 | fixed | [skip-reasons-change](skip-reasons-change.md) | `administration/test_explanation_causes.py`, `administration/test_dashboard_history.py` |
| dashboard 5 | fixed | [dashboard-statements](dashboard-statements.md) | `administration/test_dashboard_statements.py` |
| dashboard 6 | fixed | [error-reports-miss-sites](error-reports-miss-sites.md) | `administration/test_dashboard_statements.py`, `administration/test_explanation_causes.py` |
| dashboard 7 | fixed | [late-refusal](late-refusal.md) | `node/test_late_uploads.py`, `administration/test_explanation_causes.py`, `administration/test_dashboard_history.py` |
| dashboard 8 | fixed | [late-refusal](late-refusal.md), [growth-shows-errors](growth-shows-errors.md), [dashboard-statements](dashboard-statements.md) | `node/test_late_uploads.py`, `administration/test_explanation_causes.py`, `administration/test_dashboard_history.py`, `administration/test_dashboard_growth.py`, `storage/blobs/test_margin.py`, `administration/test_dashboard_statements.py` |
| data sweep 1 | fixed | [silent-sigbus](silent-sigbus.md) | `node/test_worker_logs.py` |
| data sweep 2 | fixed | [status-needs-configuration](status-needs-configuration.md) | `node/cluster/test_data_sweep.py`, `administration/test_lost_records.py` |
| data sweep 3 | fixed | [damaged-database-keeps-node-up](damaged-database-keeps-node-up.md) | `storage/test_live_damage.py`, `node/cluster/test_data_sweep.py` |
| dependencies 1 (etcd log), `previous/` lead | fixed | [unreadable-etcd-log](unreadable-etcd-log.md) | `node/cluster/test_damaged_metadata.py` |
| dependencies 2 | fixed | [silent-name-server](silent-name-server.md) | `concurrency/test_name_lookups.py` |
| dependencies 5 | fixed | [etcd-versions](etcd-versions.md) | `node/cluster/test_etcd_version.py`, `node/cluster/test_etcd_quota.py` |
| dependencies 6 | fixed | [dependency-bounds-too-low](dependency-bounds-too-low.md) | `deployment/test_dependency_bounds.py` |
| dependencies 7 | fixed | [rejoin-under-removed-id](rejoin-under-removed-id.md) | `node/cluster/test_damaged_metadata.py` |
| dependencies 8 | fixed | [disk-metrics-volume](disk-metrics-volume.md) | `node/test_disk_usage.py` |
| dependencies note (flock) | fixed | [site-lock-over-nfs](site-lock-over-nfs.md) | `site/test_local_faults.py` |
| dependencies note (memory.high) | fixed | [memory-high-ignored](memory-high-ignored.md) | `concurrency/test_resources.py` |
| etcd 3.6 learners | fixed | [etcd-versions](etcd-versions.md) | `node/cluster/test_etcd_version.py`, `node/cluster/test_etcd_quota.py` |
| first-pass clients 1 | fixed | [mixed-recordings-other-input](mixed-recordings-other-input.md) | `logs/test_mixed_logs.py` |
| first-pass clients 2 | fixed | [mixed-recordings-other-input](mixed-recordings-other-input.md) | `logs/test_mixed_logs.py` |
| first-pass clients 3 | fixed | [mixed-units](mixed-units.md) | `logs/test_mixed_logs.py` |
| first-pass clients 4 | fixed | [index-outlives-files](index-outlives-files.md) | `logs/test_changed_logs.py` |
| first-pass clients 5 | fixed | [held-out-keys-collide](held-out-keys-collide.md) | `logs/test_changed_logs.py` |
| first-pass clients 6 | fixed | [held-out-keys-collide](held-out-keys-collide.md) | `logs/test_changed_logs.py` |
| first-pass clients 7 | fixed | [hdf5-lock-blocks-recorder](hdf5-lock-blocks-recorder.md) | `logs/test_hdf5_links.py` |
| first-pass clients 8 | fixed | [future-commitment-times](future-commitment-times.md) | `site/test_limits.py` |
| first-pass clients 9 | fixed | [export-precedes-rotation](export-precedes-rotation.md) | `site/test_exports.py` |
| first-pass clients 10 | fixed | [index-outlives-files](index-outlives-files.md) | `logs/test_changed_logs.py` |
| first-pass clients 11 | fixed | [mixed-recordings-other-input](mixed-recordings-other-input.md) | `logs/test_mixed_logs.py` |
| first-pass clients 12 | fixed | [index-outlives-files](index-outlives-files.md) | `logs/test_changed_logs.py` |
| first-pass clients 14 (the site's message) | fixed | [certificate-error-hides-clock](certificate-error-hides-clock.md) | `site/test_local_faults.py` |
| first-pass core 1 | fixed | [slow-founder](slow-founder.md) | `node/cluster/test_slow_founder.py` |
| first-pass core 2, 3 | fixed | [blocked-archive](blocked-archive.md) | `storage/blobs/test_archive_faults.py` |
| first-pass core 4 | fixed | [move-abandons-needed-disk](move-abandons-needed-disk.md) | `node/cluster/test_failure_margin.py`, `storage/blobs/test_margin.py` |
| first-pass core 5 | fixed | [recoding-stalls](recoding-stalls.md) | `storage/blobs/test_archive_faults.py` |
| first-pass core 6 | fixed | [hung-api-workers](hung-api-workers.md) | `deterministic/test_node_faults.py`, `node/test_round_clock.py` |
| first-pass core 7 | fixed | [clock-before-certificates](clock-before-certificates.md) | `node/cluster/test_start_state.py` |
| first-pass core 8 | fixed | [clock-ahead-opens-early](clock-ahead-opens-early.md) | `node/test_round_clock.py` |
| first-pass lead (old export) | fixed | [old-export-after-skipped-round](old-export-after-skipped-round.md) | `site/test_local_faults.py` |
| first-pass lead: null from_timestamp | fixed | [lerobot-invalid-metadata-file](lerobot-invalid-metadata-file.md) | `logs/test_lerobot_alignment.py` |
| first-pass lead: slow links | fixed | [slow-reduction-repeated](slow-reduction-repeated.md) | `deterministic/test_stripe_faults.py` |
| first-pass lead: two command topics | fixed | [mixed-recordings-other-input](mixed-recordings-other-input.md) | `logs/test_mixed_logs.py` |
| first-pass operator 2 | fixed | [restore-exceeds-capacity](restore-exceeds-capacity.md) | `node/cluster/test_backup.py` |
| first-pass operator 3 | fixed | [false-failure-margin](false-failure-margin.md) | `storage/blobs/test_margin.py`, `node/cluster/test_failure_margin.py`, `administration/test_full_node.py` |
| first-pass operator 4 | fixed | [lost-rounds-escape-retention](lost-rounds-escape-retention.md) | `storage/blobs/test_archive_faults.py`, `node/test_ledger_catalog.py` |
| first-pass operator 5 | fixed | [restored-pool-addresses](restored-pool-addresses.md) | `administration/test_interrupted_changes.py`, `node/test_membership.py` |
| found while fixing: Sites were sent away from a node that had just started | fixed | [starting-node-is-avoided](starting-node-is-avoided.md) | `node/test_slow_nodes.py` |
| found while testing: an archive option panics | fixed | [http-option-panics-in-archive](http-option-panics-in-archive.md) | `storage/blobs/test_archive_options.py` |
| guards 1 | fixed | [revoked-key-finishes-request](revoked-key-finishes-request.md) | `node/test_member_writes.py`, `node/test_route_guards.py` |
| guards 2, rounds 1, core 4 | open in part | [withheld-answer-credit](withheld-answer-credit.md) | `deterministic/test_node_faults.py`, `node/test_transfer_monitor.py`, `node/test_round_timer.py`, `known_issues/test_withheld_answers.py` |
| guards 3, guards 5 | fixed | [invalid-json-blocks-workers](invalid-json-blocks-workers.md) | `protocol/test_tolerant_decoding.py`, `node/test_route_guards.py` |
| guards 4 (API side) | fixed | [unrecorded-answers](unrecorded-answers.md) | `deterministic/test_node_faults.py` |
| guards 4 (storage part) | fixed | [answers-use-the-reserve](answers-use-the-reserve.md) | `storage/blobs/test_damage.py`, `node/test_ledger_catalog.py` |
| guards 6, node-changes 10 | fixed | [open-upload-race](open-upload-race.md) | `storage/blobs/test_damage.py` |
| guards 7 | fixed | [token-requests-unlimited](token-requests-unlimited.md) | `node/test_route_guards.py` |
| guards 8, and the restore endpoints of guards 3 | fixed | [restore-uploads](restore-uploads.md) | `node/cluster/test_reconciliation.py` |
| guards 9 | fixed | [key-rotations-block-reissue](key-rotations-block-reissue.md) | `node/test_member_writes.py` |
| guards 10 | fixed | [etcd-versions](etcd-versions.md) | `node/cluster/test_etcd_version.py`, `node/cluster/test_etcd_quota.py` |
| H.264 in AVI | fixed | [h264-b-frames-in-avi](h264-b-frames-in-avi.md) | `logs/test_lerobot_alignment.py` |
| HDF5 attributes of linked sources | fixed | [hdf5-source-attributes](hdf5-source-attributes.md) | `logs/test_hdf5_links.py` |
| intermittent hang on 2 cores | fixed | [tests-inherit-real-time-priority](tests-inherit-real-time-priority.md) | `conftest.py`, `deployment/test_scheduling_policy.py` |
| intermittent test of a flapping node | fixed | [flapping-test-depends-on-load](flapping-test-depends-on-load.md) | `deterministic/test_flapping_node.py`, `system/test_schedule.py` |
| intermittent test of a stalled etcd | fixed | [readiness-waits-for-etcd](readiness-waits-for-etcd.md) | `node/test_readiness.py`, `deterministic/test_stalled_metadata.py` |
| intermittent test of slow nodes | fixed | [stale-slow-node-listing](stale-slow-node-listing.md) | `storage/blobs/test_peer_health.py` |
| intermittent test of the download | fixed | [download-timeout-overflow](download-timeout-overflow.md) | `logs/test_encoder_download.py` |
| intermittent test of the rejoin | fixed | [interrupted-log-padding](interrupted-log-padding.md) | `node/test_log_padding.py` |
| intermittent tests under load | fixed | [intermittent-tests](intermittent-tests.md) | `site/test_transport.py`, `release/test_rolling_upgrade.py` |
| lead: `whitening` and `validation_limit` | no bug | [whitening-refuses-small-site](whitening-refuses-small-site.md) | None |
| lead: a bad read-back deletes an archive object | fixed | [archive-object-deleted](archive-object-deleted.md) | `storage/blobs/test_archive_faults.py` |
| lead: a pending revert's weights | fixed | [archive-reads-fill-disks](archive-reads-fill-disks.md) | `storage/blobs/test_archive_faults.py` |
| lead: concurrent working copies | open | [concurrent-working-copies](concurrent-working-copies.md) | `storage/blobs/test_round_capacity.py` |
| lead: disclosure sample | fixed | [disclosure-sample-ignores-revert](disclosure-sample-ignores-revert.md) | `administration/test_disclosure_sample.py` |
| lead: disk gauges | fixed | [disk-gauges-ignore-capacity](disk-gauges-ignore-capacity.md) | `node/test_disk_usage.py` |
| lead: emptied volume | fixed | [false-failure-margin](false-failure-margin.md) | `storage/blobs/test_margin.py`, `node/cluster/test_failure_margin.py`, `administration/test_full_node.py` |
| lead: eviction during an upgrade | fixed | [reports-evicted-during-upgrade](reports-evicted-during-upgrade.md) | `node/test_ledger_catalog.py` |
| lead: export with retention | fixed | [export-names-no-remedy](export-names-no-remedy.md) | `administration/test_delta_access.py` |
| lead: new recordings | [fixed in 0.5.0](../site-manifest.md) | [new-recordings-change-inputs](new-recordings-change-inputs.md) | `logs/test_column_identity.py` |
| lead: replacement of 0.3.0 | open | [replacement-of-earlier-release-reports-loss](replacement-of-earlier-release-reports-loss.md) | `node/test_ledger_catalog.py` |
| lead: temporary archive files | fixed | [killed-upload-leaves-temporary-file](killed-upload-leaves-temporary-file.md) | `storage/blobs/test_interrupted_archiving.py` |
| lead: two records of a restored pool's last round | fixed | [outdated-member-stops-pool](outdated-member-stops-pool.md) | `node/test_rollback_proof.py` |
| lead: wait for a growth | fixed | [wait-fails-during-growth](wait-fails-during-growth.md) | `administration/test_interrupted_changes.py` |
| libaom false gaps | fixed | [frequent-vp9-losses](frequent-vp9-losses.md) | `logs/test_bag_faults.py` |
| logs 1 | fixed | [bag-clock-step](bag-clock-step.md) | `logs/test_bag_faults.py` |
| logs 2 | fixed | [hdf5-external-links](hdf5-external-links.md) | `logs/test_hdf5_links.py` |
| logs 3 | [fixed in 0.5.0](../log-assumptions.md) | [lerobot-contradictory-metadata](lerobot-contradictory-metadata.md) | `logs/test_lerobot_alignment.py`, `logs/test_undetectable_faults.py` |
| logs 4, 15 | fixed | [lerobot-misaligned-frames](lerobot-misaligned-frames.md) | `logs/test_lerobot_alignment.py` |
| logs 5 | fixed | [video-topic-corrupt-frames](video-topic-corrupt-frames.md) | `logs/test_undetectable_faults.py`, `logs/test_bag_faults.py` |
| logs 6 | fixed | [video-topic-corrupt-frames](video-topic-corrupt-frames.md) | `logs/test_undetectable_faults.py`, `logs/test_bag_faults.py` |
| logs 7 | fixed | [wrong-pixels](wrong-pixels.md) | `logs/test_bag_faults.py` |
| logs 8 | fixed | [wrong-pixels](wrong-pixels.md) | `logs/test_bag_faults.py` |
| logs 9 | fixed | [wrong-pixels](wrong-pixels.md) | `logs/test_bag_faults.py` |
| logs 10 | fixed | [wrong-pixels](wrong-pixels.md) | `logs/test_bag_faults.py` |
| logs 11 | fixed | [lerobot-invalid-metadata-file](lerobot-invalid-metadata-file.md) | `logs/test_lerobot_alignment.py` |
| logs 12 | fixed | [unselected-joint-array](unselected-joint-array.md) | `logs/test_bag_faults.py` |
| logs 13 | fixed | [slow-download-advice](slow-download-advice.md) | `site/test_local_faults.py` |
| logs review 1 | fixed | [copy-of-provisional-episode](copy-of-provisional-episode.md) | `logs/test_site_logs.py` |
| logs review 2 | fixed | [hdf5-checks-refuse-ordinary-files](hdf5-checks-refuse-ordinary-files.md) | `logs/test_recording_selection.py` |
| logs review 3 | [fixed in 0.5.0](../log-assumptions.md) | [frames-logged-in-bursts](frames-logged-in-bursts.md) | `logs/test_frame_bursts.py` |
| logs review 4 | fixed | [nv12-gray-image-passes-for-padding](nv12-gray-image-passes-for-padding.md) | `logs/test_bag_faults.py` |
| logs review 5 | fixed | [camera-rename-refuses-second-stream](camera-rename-refuses-second-stream.md) | `logs/test_camera_rename.py` |
| logs review 6 | open in part | [renumbered-copy-trained-after-upgrade](renumbered-copy-trained-after-upgrade.md) | `logs/test_reencoded_copies.py` |
| logs review 7 | fixed | [fast-start-omitted-from-frame-rate](fast-start-omitted-from-frame-rate.md) | `logs/test_frame_bursts.py` |
| logs review 8 | fixed | [idle-episodes-count-as-other-unit](idle-episodes-count-as-other-unit.md) | `logs/test_rescanned_logs.py` |
| logs review 9 | fixed | [idle-episodes-confirm-unit](idle-episodes-confirm-unit.md) | `logs/test_rescanned_logs.py` |
| logs review 10 | fixed | [first-action-topic-wins](first-action-topic-wins.md), [pool-camera-replaces-larger-logs](pool-camera-replaces-larger-logs.md), [rename-shifts-correct-columns](rename-shifts-correct-columns.md) | `logs/test_column_identity.py` |
| logs review lead: frame rate | fixed | [recorder-stalls-raise-frame-rate](recorder-stalls-raise-frame-rate.md) | `logs/test_frame_bursts.py` |
| marker review 1 | fixed | [expired-marker-stops-eviction](expired-marker-stops-eviction.md) | `storage/blobs/test_archive_markers.py` |
| marker review 2 | fixed | [hung-uploads-delay-repair](hung-uploads-delay-repair.md) | `storage/blobs/test_archive_faults.py` |
| marker review 3 | fixed | [read-only-archive-hides-cause](read-only-archive-hides-cause.md) | `storage/blobs/test_archive_markers.py` |
| memory error in a stripe's encoding | open in part | [stripe-encoding-error](stripe-encoding-error.md) | `deterministic/test_stripe_faults.py`, `aggregation/test_version3_rounds.py` |
| memory error in an evaluation | fixed | [evaluation-memory-error](evaluation-memory-error.md) | `deterministic/test_stripe_faults.py`, `aggregation/test_confirmed_verdicts.py`, `aggregation/test_changed_loader_inputs.py` |
| model 1, 4, 14 | open | [audit-sampling](audit-sampling.md) | `known_issues/test_audit_sampling.py`, `audit/test_bounds.py` |
| model 2 | open | [floor-plan-disclosure](floor-plan-disclosure.md) | `known_issues/test_privacy.py` |
| model 3 | fixed | [harm-within-the-gates](harm-within-the-gates.md) | `aggregation/test_version4_rounds.py`, `known_issues/test_format3_combining.py`, `known_issues/test_learning.py` |
| model 5 | open in part | [video-topic-corrupt-frames](video-topic-corrupt-frames.md), [vp9-loss-hidden-by-times](vp9-loss-hidden-by-times.md) | `logs/test_undetectable_faults.py`, `logs/test_bag_faults.py` |
| model 6 | open | [log-reader-limits](log-reader-limits.md) | `logs/test_undetectable_faults.py`, `logs/test_lerobot_alignment.py` |
| model 7 | open in part | [small-pool-regression](small-pool-regression.md) | `aggregation/test_version4_rounds.py`, `known_issues/test_format3_combining.py`, `known_issues/test_learning.py` |
| model 8 | open | [floor-plan-disclosure](floor-plan-disclosure.md) | `known_issues/test_privacy.py` |
| model 9 | fixed in format 4 | [quorum-counts-deltas-not-weight](quorum-counts-deltas-not-weight.md) | `aggregation/test_version4_rounds.py`, `administration/test_weight_cap.py`, `known_issues/test_format3_combining.py` |
| model 10 | open | [old-format-limits](old-format-limits.md) | `known_issues/test_old_formats.py` |
| model 11 | open in part | [harm-within-the-gates](harm-within-the-gates.md) | `aggregation/test_version4_rounds.py`, `known_issues/test_format3_combining.py`, `known_issues/test_learning.py` |
| model 12 | fixed | [harm-within-the-gates](harm-within-the-gates.md) | `aggregation/test_version4_rounds.py`, `known_issues/test_format3_combining.py`, `known_issues/test_learning.py` |
| model 15 | fixed | [restored-site-forgets-seeds](restored-site-forgets-seeds.md) | `site/test_limits.py` |
| model 16 | fixed | [portable-aes-timing](portable-aes-timing.md) | `audit/test_constant_time.py`, `audit/test_native.py` |
| model 17, cluster 26 | fixed in format 4 | [replay-accepts-dropped-momentum](replay-accepts-dropped-momentum.md) | `administration/test_revert_records.py` |
| model 18 | no bug | [site-replay-is-partial](site-replay-is-partial.md) | `administration/test_delta_access.py` |
| model 19 | fixed | [encoder-has-no-resource-limit](encoder-has-no-resource-limit.md) | `logs/test_encoder.py` |
| model 20 | open | [audit-sampling](audit-sampling.md) | `known_issues/test_audit_sampling.py`, `audit/test_bounds.py` |
| model 21 | open in part | [explain-thresholds](explain-thresholds.md) | `administration/test_explanation_causes.py` |
| model 22 | open | [error-reports-miss-sites](error-reports-miss-sites.md) | `administration/test_dashboard_statements.py`, `administration/test_explanation_causes.py` |
| model 23 | no bug | [finetune-fallback](finetune-fallback.md) | `site/test_site_model.py` |
| model 24 | fixed | [edited-episode-trains-held-out](edited-episode-trains-held-out.md) | `logs/test_site_logs.py` |
| model 25 | open | [old-format-limits](old-format-limits.md) | `known_issues/test_old_formats.py` |
| model 27, 29; cluster 22, 23, 28 | no bug | [documented-limits](documented-limits.md) | None |
| model 28 | open | [harm-within-the-gates](harm-within-the-gates.md) | `aggregation/test_version4_rounds.py`, `known_issues/test_format3_combining.py`, `known_issues/test_learning.py` |
| model 30 | open in part | [log-reader-limits](log-reader-limits.md) | `logs/test_undetectable_faults.py`, `logs/test_lerobot_alignment.py` |
| model 32 | fixed | [log-reader-limits](log-reader-limits.md) | `logs/test_undetectable_faults.py`, `logs/test_lerobot_alignment.py` |
| model 33 | open in part | [floor-plan-disclosure](floor-plan-disclosure.md) | `known_issues/test_privacy.py` |
| model 34 | fixed | [output-replaces-similar-file](output-replaces-similar-file.md) | `storage/test_output_files.py` |
| model 38 | fixed | [eased-tests](eased-tests.md) | In the entry |
| model 39 (mixture entry) | fixed | [eased-tests](eased-tests.md) | In the entry |
| model 40 (version 1 forgers) | restored | [eased-tests](eased-tests.md) | `release/version1/test_forgers.py`, `conftest.py`, `deployment/test_skips.py`, `logs/test_undecodable_frames.py` |
| node-changes 1 | fixed | [move-abandons-needed-disk](move-abandons-needed-disk.md) | `node/cluster/test_failure_margin.py`, `storage/blobs/test_margin.py` |
| node-changes 2 | open in part | [sites-miss-new-addresses](sites-miss-new-addresses.md) | `node/cluster/test_node_addresses.py` |
| node-changes 3 | fixed | [administrators-revoke-each-other](administrators-revoke-each-other.md) | `node/test_member_writes.py` |
| node-changes 5 | fixed | [late-write-into-recycled-file](late-write-into-recycled-file.md) | `storage/blobs/test_damage.py` |
| node-changes 7 | fixed | [damaged-update-stripe](damaged-update-stripe.md) | `deterministic/test_node_faults.py` |
| NV12 layouts of equal size | [fixed in 0.5.0](../log-assumptions.md) | [nv12-layouts-of-equal-size](nv12-layouts-of-equal-size.md) | `logs/test_undetectable_faults.py`, `logs/test_bag_faults.py` |
| operations 1, node-changes 6 | fixed | [restore-forks-chain](restore-forks-chain.md) | `node/cluster/test_reconciliation.py` |
| operations 2 | fixed | [lost-round-roster-entry](lost-round-roster-entry.md) | `node/cluster/test_reconciliation.py` |
| operations 3, first-pass operator 1 | fixed | [restore-deletes-weights](restore-deletes-weights.md) | `node/cluster/test_reconciliation.py` |
| operations 4 | fixed | [replaced-administrator-key](replaced-administrator-key.md) | `node/cluster/test_reconciliation.py` |
| operations 5 | fixed | [repeated-revert](repeated-revert.md) | `node/cluster/test_reconciliation.py` |
| operations 6 | fixed | [late-member-request](late-member-request.md) | `node/test_member_writes.py` |
| operations 7 and 13, node-changes 9 | fixed | [commands-before-reconcile](commands-before-reconcile.md) | `node/cluster/test_reconciliation.py`, `protocol/test_checkpoints.py` |
| operations 8 | open in part | [old-state-under-restored-node](old-state-under-restored-node.md) | `node/cluster/test_start_state.py` |
| operations 9, 10 and 14, pilot 1 and 13 | fixed | [restore-names-lost-blobs](restore-names-lost-blobs.md) | `node/cluster/test_reconciliation.py`, `release/test_upgrade.py` |
| operations 11, node-changes 4 and 8, and the leads on the order of reads and on the manifest size | fixed | [incomplete-backup](incomplete-backup.md) | `node/cluster/test_backup.py` |
| operations 12, configurations 4 | fixed | [configure-discards-quorum-percent](configure-discards-quorum-percent.md) | `administration/test_pool_config_file.py` |
| operations 15, and the lead on `--via` addresses | fixed | [repeated-node-change](repeated-node-change.md) | `administration/test_interrupted_changes.py` |
| operator review 1 | fixed | [trusted-disks-unordered-reinstatement](trusted-disks-unordered-reinstatement.md) | `node/cluster/test_old_disks.py` |
| operator review 2 | fixed | [repeated-reinstatement](repeated-reinstatement.md) | `administration/test_repeated_commands.py` |
| operator review 3 | fixed | [round-age-after-restore](round-age-after-restore.md) | `node/cluster/test_restore.py` |
| operator review 4 | [fixed in 0.5.0](../silent-workers-and-damaged-records.md) | [wrong-archive-answers-not-found](wrong-archive-answers-not-found.md) | `node/cluster/test_mixed_archives.py`, `storage/blobs/test_archive_markers.py` |
| operator review: false loss | fixed | [wrong-archive-counts-loss](wrong-archive-counts-loss.md) | `node/cluster/test_mixed_archives.py`, `storage/blobs/test_archive_markers.py` |
| operator-c 1 | fixed | [margin-after-replace-node](margin-after-replace-node.md) | `administration/test_node_replacement.py` |
| operator-c 2 | fixed | [new-node-has-stale-storage-settings](new-node-has-stale-storage-settings.md) | `administration/test_node_replacement.py`, `node/cluster/test_backup.py` |
| operator-c 3 | fixed | [repeated-configure-restores-gates](repeated-configure-restores-gates.md) | `administration/test_recipe_change.py` |
| operator-c 4 | fixed | [removed-node-answers-for-replacement](removed-node-answers-for-replacement.md) | `administration/test_node_replacement.py` |
| operator-c 5 | fixed | [expired-blobs-lost-after-restore](expired-blobs-lost-after-restore.md) | `node/cluster/test_backup.py` |
| operator-c 6 | fixed | [stale-node-set-hashes](stale-node-set-hashes.md) | `node/cluster/test_start_state.py` |
| operator-c 7 | fixed | [second-remove-node-removes-nothing](second-remove-node-removes-nothing.md) | `administration/test_interrupted_changes.py` |
| operator-c 8 | fixed | [restore-trusts-archive-listing](restore-trusts-archive-listing.md) | `node/cluster/test_backup.py` |
| operator-d 2 | fixed | [upgrade-after-restore-excludes-sites](upgrade-after-restore-excludes-sites.md) | `node/cluster/test_upgrade_after_restore.py` |
| operator-d 3 | fixed | [rolling-upgrade-reports-expired-blobs](rolling-upgrade-reports-expired-blobs.md) | `node/test_ledger_catalog.py`, `storage/blobs/test_archive_faults.py` |
| operator-d 4 | fixed | [explain-prints-uncapped-weights](explain-prints-uncapped-weights.md) | `administration/test_weight_cap.py` |
| operator-e 1 | fixed | [restore-without-checkpoints](restore-without-checkpoints.md) | `release/test_upgrade.py` |
| operator-e 2 | fixed | [abandoned-growth-exits-zero](abandoned-growth-exits-zero.md) | `administration/test_interrupted_changes.py` |
| operator-e 3 | fixed | [wait-reports-earlier-loss](wait-reports-earlier-loss.md) | `administration/test_interrupted_changes.py` |
| operator-e 4 | fixed | [corrected-removal-ignored](corrected-removal-ignored.md) | `administration/test_interrupted_changes.py` |
| operator-e 5 | fixed | [interrupted-restore](interrupted-restore.md) | `node/cluster/test_restore.py` |
| operator-e 6 | fixed | [removal-repeated-after-last-write](removal-repeated-after-last-write.md) | `administration/test_interrupted_changes.py` |
| operator-e lead: archive | fixed | [replacement-without-archive](replacement-without-archive.md) | `administration/test_node_replacement.py`, `node/cluster/test_mixed_archives.py` |
| operator-e lead: certificates | fixed | [rotation-during-move](rotation-during-move.md) | `node/cluster/test_keys.py` |
| operator-e lead: reinstatement | fixed | [trusted-disks-repeat-revocation](trusted-disks-repeat-revocation.md) | `node/cluster/test_old_disks.py` |
| operator-f 1 | [fixed in 0.5.0](../pool-log.md) | [backup-of-rolled-back-pool](backup-of-rolled-back-pool.md) | `node/cluster/test_backup.py` |
| operator-f 2 | fixed | [reconcile-ignores-unreachable-archive](reconcile-ignores-unreachable-archive.md) | `node/cluster/test_backup.py` |
| operator-f 3 | fixed | [lost-report-hides-status](lost-report-hides-status.md) | `node/cluster/test_backup.py` |
| operator-f lead: traceback at shutdown | fixed | [reset-after-cancelled-connect](reset-after-cancelled-connect.md) | `storage/test_congestion.py` |
| operator-g 1 | [fixed in 0.5.0](../pool-founding.md) | [repeated-installation](repeated-installation.md) | `node/cluster/test_repeated_installation.py` |
| operator-g 2 | fixed | [backup-with-lost-record-and-node-down](backup-with-lost-record-and-node-down.md) | `administration/test_backup_with_node_down.py` |
| operator-g 3 | fixed | [replacement-before-first-start](replacement-before-first-start.md), [restore-during-growth](restore-during-growth.md) | `node/cluster/test_repeated_installation.py`, `node/cluster/test_backup.py` |
| operator-g 4 | [fixed in 0.5.0](../pool-founding.md) | [reinstalled-minority-founds](reinstalled-minority-founds.md) | `node/cluster/test_repeated_installation.py` |
| operator-g 5 | fixed | [lost-round-config-stops-sites](lost-round-config-stops-sites.md), [status-calls-lost-round-skipped](status-calls-lost-round-skipped.md) | `site/test_inspection.py`, `node/test_lost_round_config.py`, `administration/test_lost_round_status.py` |
| operator-h 1 | open in part | [raised-retention-reports-loss](raised-retention-reports-loss.md) | `node/test_raised_retention.py` |
| operator-h 2 | fixed | [first-upload-errors-raise-no-alert](first-upload-errors-raise-no-alert.md) | `node/test_request_counters.py` |
| operator-h 3 | fixed | [move-drops-current-host](move-drops-current-host.md) | `node/cluster/test_keys.py` |
| pilot 3 | fixed | [status-races-publication](status-races-publication.md) | `administration/test_dashboard_statements.py` |
| pilot 4 | fixed | [join-advice-is-refused](join-advice-is-refused.md) | `site/test_commands.py` |
| pilot 5 | fixed | [evaluate-filters-other-data](evaluate-filters-other-data.md) | `site/test_exports.py` |
| pilot 6 | fixed | [finetune-ignores-interrupt](finetune-ignores-interrupt.md) | `site/test_exports.py` |
| pilot 8 | fixed | [data-path-needs-working-directory](data-path-needs-working-directory.md) | `site/test_enrollment.py` |
| pilot 9, site lead (forbidden export) | fixed | [evaluate-needs-lost-blobs](evaluate-needs-lost-blobs.md) | `site/test_exports.py` |
| pilot 12 | fixed | [explain-names-honest-site](explain-names-honest-site.md) | `administration/test_explanation_causes.py` |
| pilot 14 | fixed | [printed-commands-unquoted](printed-commands-unquoted.md) | `site/test_enrollment.py` |
| property test, seed 880004 | fixed | [drift-hides-lost-frame](drift-hides-lost-frame.md) | `logs/test_fault_properties.py` |
| property test, seed 880204 | [fixed in 0.5.0](../log-assumptions.md) | [mean-period-hides-lost-frame](mean-period-hides-lost-frame.md) | `logs/test_fault_properties.py`, `logs/test_undetectable_faults.py` |
| property test, seeds 990842 and 990940 | [fixed in 0.5.0](../log-assumptions.md) | [equal-clips-pass-for-gops](equal-clips-pass-for-gops.md) | `logs/test_undetectable_faults.py` |
| random secrets, ports | fixed | [nondeterministic-tests](nondeterministic-tests.md) | In the entry |
| repeated commands: abort, revert, replace-node | fixed | [repeated-abort-and-revert](repeated-abort-and-revert.md) | `administration/test_repeated_commands.py`, `administration/test_node_replacement.py` |
| repeated commands: enroll | fixed | [overlapping-enrollments](overlapping-enrollments.md) | `administration/test_repeated_commands.py` |
| repeated processor error | open in part | [repeated-processor-error](repeated-processor-error.md) | `deterministic/test_stripe_faults.py`, `aggregation/test_confirmed_verdicts.py`, `concurrency/test_core_groups.py` |
| restore review: replaced administrator | fixed | [trusted-disks-replaced-administrator](trusted-disks-replaced-administrator.md) | `node/cluster/test_old_disks.py` |
| restore review: trusted disks | fixed | [trusted-disks-from-before-restore](trusted-disks-from-before-restore.md) | `node/cluster/test_old_disks.py` |
| revert review 1 | fixed | [cancelled-revert-replaces-best-copy](cancelled-revert-replaces-best-copy.md) | `node/cluster/test_reconciliation.py` |
| review of a lost round's page | fixed | [lost-round-shown-as-conversion](lost-round-shown-as-conversion.md) | `administration/test_lost_round_status.py` |
| review of a site's replay | fixed | [site-replay-with-node-down](site-replay-with-node-down.md) | `administration/test_open_reports.py` |
| review of a site's status | fixed | [site-status-json-has-warning](site-status-json-has-warning.md) | `site/test_directory_sweep.py` |
| review of the core groups | fixed | [unequal-core-halves](unequal-core-halves.md) | `concurrency/test_core_groups.py` |
| review of the cosignatures | fixed | [follow-clears-unchecked-count](follow-clears-unchecked-count.md) | `administration/test_delta_access.py` |
| review of the damaged database | fixed | [empty-database-advises-upgrade](empty-database-advises-upgrade.md) | `storage/test_live_damage.py` |
| review of the first start | [fixed in 0.5.0](../pool-founding.md) | [earlier-restore-over-changed-nodes](earlier-restore-over-changed-nodes.md) | `node/cluster/test_start_state.py` |
| rounds 2 | fixed | [unshared-credits](unshared-credits.md) | `deterministic/test_node_faults.py`, `node/test_round_clock.py` |
| rounds 3, lead 4 | fixed | [full-disks-upload-limit](full-disks-upload-limit.md) | `deterministic/test_node_faults.py`, `node/test_round_clock.py` |
| rounds 4, lead 3 | fixed | [hung-api-workers](hung-api-workers.md) | `deterministic/test_node_faults.py`, `node/test_round_clock.py` |
| rounds 5 | fixed | [unshared-credits](unshared-credits.md) | `deterministic/test_node_faults.py`, `node/test_round_clock.py` |
| rounds 6 | fixed | [rejoin-under-removed-id](rejoin-under-removed-id.md) | `node/cluster/test_damaged_metadata.py` |
| rounds 7 | fixed | [one-way-peer-cut](one-way-peer-cut.md) | `storage/blobs/test_peer_port.py` |
| rounds 8 | fixed | [stalled-node-holds-requests](stalled-node-holds-requests.md) | `node/test_admission.py`, `node/test_slow_nodes.py`, `node/test_slow_metadata.py` |
| rounds lead 5 | fixed | [unshared-credits](unshared-credits.md) | `deterministic/test_node_faults.py`, `node/test_round_clock.py` |
| rounds lead 6; guards leads on caches | fixed | [old-round-cache-eviction](old-round-cache-eviction.md) | `node/test_ended_round_cache.py` |
| rounds lead 7 | fixed | [plain-text-library-logs](plain-text-library-logs.md) | `node/test_worker_logs.py` |
| scale 1 | fixed | [capacity-scan](capacity-scan.md) | `storage/blobs/test_space.py` |
| scale 2, and the lead on concurrent requests | fixed | [reconcile-never-finishes](reconcile-never-finishes.md) | `node/cluster/test_reconciliation.py` |
| scale 3 | fixed | [reports-fill-disks](reports-fill-disks.md) | `storage/blobs/test_archive_faults.py` |
| scale 4 | fixed | [slow-revert](slow-revert.md) | `node/test_checkpoint_routes.py` |
| scale 5, logs 14 | fixed | [invitation-file-names](invitation-file-names.md) | `administration/test_invitation_files.py` |
| scale 6 | fixed | [large-revocation](large-revocation.md) | `node/test_member_writes.py` |
| scale lead: checkpoint size | no bug | [documented-limits](documented-limits.md) | None |
| scale lead: rejoin with a large database | fixed | [slow-rejoin](slow-rejoin.md) | `node/test_catch_up.py`, `node/cluster/test_rejoin_transfer.py` |
| scale: revert far back | fixed in format 4 | [outer-rate-after-revert](outer-rate-after-revert.md) | `administration/test_revert_records.py`, `known_issues/test_old_formats.py` |
| second-pass blobs 1 | fixed | [evicted-reports-need-the-archive](evicted-reports-need-the-archive.md) | `storage/blobs/test_archive_faults.py`, `site/test_unavailable_outcome.py` |
| second-pass blobs 2 | fixed | [evicted-reports-need-the-archive](evicted-reports-need-the-archive.md) | `storage/blobs/test_archive_faults.py`, `site/test_unavailable_outcome.py` |
| second-pass blobs 3 | fixed | [expiry-counted-as-loss](expiry-counted-as-loss.md) | `storage/blobs/test_archive_faults.py` |
| second-pass guards 1 | fixed | [interrupted-reissue](interrupted-reissue.md) | `node/test_member_writes.py` |
| second-pass guards 2 | fixed | [sites-keep-removed-addresses](sites-keep-removed-addresses.md) | `site/test_node_addresses.py` |
| second-pass guards 3 | fixed | [restart-hides-dead-node](restart-hides-dead-node.md) | `node/test_worker_restarts.py` |
| second-pass logs 1, 9 | [fixed in 0.5.0](../log-assumptions.md) | [decimated-vp9-topic](decimated-vp9-topic.md) | `logs/test_bag_faults.py`, `logs/test_undetectable_faults.py` |
| second-pass logs 2, 6 | fixed | [clock-step-at-irregular-rates](clock-step-at-irregular-rates.md) | `logs/test_bag_faults.py` |
| second-pass logs 3, 7 | fixed | [unit-check-and-idle-robots](unit-check-and-idle-robots.md) | `logs/test_mixed_logs.py` |
| second-pass logs 4 | fixed | [hdf5-linked-attributes](hdf5-linked-attributes.md) | `logs/test_hdf5_links.py` |
| second-pass logs 5, 8 | fixed | [lerobot-selected-rows-refused](lerobot-selected-rows-refused.md) | `logs/test_lerobot_alignment.py` |
| second-pass metadata 1 | fixed | [outdated-member-stops-pool](outdated-member-stops-pool.md) | `node/test_rollback_proof.py` |
| second-pass metadata 2 | fixed | [waiting-site-sends-no-proof](waiting-site-sends-no-proof.md) | `node/cluster/test_old_disks.py` |
| second-pass metadata 3 | fixed | [restored-node-refuses-own-disk](restored-node-refuses-own-disk.md) | `node/cluster/test_start_state.py` |
| second-pass restore 1 | [fixed in 0.5.0](../pool-log.md) | [restore-reuses-revision-number](restore-reuses-revision-number.md) | `node/cluster/test_reconciliation.py`, `protocol/test_checkpoints.py` |
| second-pass restore 2, 3, 4 | fixed | [slow-site-blocks-reconcile](slow-site-blocks-reconcile.md) | `node/test_restore_uploads.py`, `site/test_revoked_site_report.py` |
| second-pass restore 5 | fixed | [unrepeatable-commands](unrepeatable-commands.md) | `administration/test_interrupted_changes.py`, `node/cluster/test_reconciliation.py` |
| second-pass restore 6 | fixed | [unrepeatable-commands](unrepeatable-commands.md) | `administration/test_interrupted_changes.py`, `node/cluster/test_reconciliation.py` |
| second-pass rounds 1 (round never closes without NAT hairpinning) | fixed | [own-address-stops-round-time](own-address-stops-round-time.md) | `node/test_control_address.py` |
| second-pass rounds 2 (overload excuses a withheld answer) | open in part | [overload-excuses-withheld-answer](overload-excuses-withheld-answer.md) | `deterministic/test_withheld_answers.py`, `protocol/test_standings.py`, `known_issues/test_withheld_answers.py`, `known_issues/test_old_formats.py` |
| second-pass site 1 (one frozen camera) | fixed | [one-frozen-camera](one-frozen-camera.md) | `logs/test_camera_variety.py` |
| second-pass site 2 (answers cannot resume) | fixed | [answers-cannot-resume](answers-cannot-resume.md) | `node/test_resumed_transfers.py` |
| short clock steps, late writes | [fixed in 0.5.0](../log-assumptions.md) | [short-clock-step-among-irregular-frames](short-clock-step-among-irregular-frames.md) | `logs/test_bag_faults.py`, `logs/test_undetectable_faults.py` |
| site 1, configurations 5, site lead (genesis configuration) | fixed | [min-quorum-pinned-too-low](min-quorum-pinned-too-low.md) | `site/test_limits.py`, `site/test_enrollment.py` |
| site 2, pilot 7 | fixed | [pending-delta-ignores-limits](pending-delta-ignores-limits.md) | `site/test_limits.py` |
| site 3, site 14, first-pass clients 13 | fixed | [failed-rescan-persists](failed-rescan-persists.md) | `site/test_local_faults.py` |
| site 4 | fixed | [damaged-state-accuses-pool](damaged-state-accuses-pool.md), [changed-digit-lifts-limit](changed-digit-lifts-limit.md) | `site/test_local_faults.py`, `site/test_state_checksum.py`, `site/test_limits.py` |
| site 5 | fixed | [concurrent-rotations-lose-key](concurrent-rotations-lose-key.md) | `site/test_enrollment.py` |
| site 6, pilot 2, site lead (stale rotation) | fixed | [exports-ignore-site-inputs](exports-ignore-site-inputs.md) | `site/test_exports.py` |
| site 7, site lead (trace fills the disk) | fixed | [full-disk-abandons-audit](full-disk-abandons-audit.md) | `site/test_local_faults.py` |
| site 8 | fixed | [audit-waits-for-logs](audit-waits-for-logs.md) | `site/test_local_faults.py` |
| site 9 | fixed | [site-replay-misses-lost-rounds](site-replay-misses-lost-rounds.md) | `administration/test_delta_access.py` |
| site 10 | fixed | [advancing-download-times-out](advancing-download-times-out.md) | `site/test_transport.py`, `site/test_replay_sources.py` |
| site 11 | fixed | [damaged-weights-fail-audit](damaged-weights-fail-audit.md) | `site/test_local_faults.py` |
| site 12 | fixed | [follow-trusts-any-cosignature](follow-trusts-any-cosignature.md) | `administration/test_delta_access.py` |
| site 13 | fixed | [partial-copy-trains-held-out](partial-copy-trains-held-out.md) | `logs/test_site_logs.py` |
| site 15 | fixed | [declining-site-reports-errors](declining-site-reports-errors.md) | `site/test_limits.py` |
| site 16 | fixed | [status-hides-refused-key](status-hides-refused-key.md) | `site/test_local_faults.py` |
| site 17 | fixed | [killed-export-leaves-file](killed-export-leaves-file.md) | `site/test_local_faults.py` |
| site 18, pilot 11 | fixed | [site-replay-omits-aborted-round](site-replay-omits-aborted-round.md) | `administration/test_delta_access.py` |
| site 19, pilot 15 | fixed | [python-api-raises-numpy-errors](python-api-raises-numpy-errors.md) | `model/test_export.py` |
| site directory sweep | open in part | [unnamed-damaged-site-files](unnamed-damaged-site-files.md) | `site/test_directory_sweep.py`, `site/test_damaged_round_files.py` |
| site directory sweep: limits | [fixed in 0.5.0](../site-manifest.md) | [damaged-limit-is-obeyed](damaged-limit-is-obeyed.md) | `site/test_settings_copy.py`, `site/test_directory_sweep.py` |
| site directory sweep: settings | open in part | [unreadable-settings-time-out-audit](unreadable-settings-time-out-audit.md) | `site/test_directory_sweep.py`, `site/test_settings_copy.py` |
| site leads (--follow batches, --auditor-key) | fixed | [auditor-never-catches-up](auditor-never-catches-up.md) | `administration/test_delta_access.py` |
| site leads (join, rotate-key) | fixed | [interrupted-key-change](interrupted-key-change.md) | `site/test_enrollment.py` |
| site review 1 | open in part | [damaged-trace-suspends-site](damaged-trace-suspends-site.md) | `site/test_damaged_trace.py` |
| slow rejoin of a young cluster | fixed | [slow-rejoin](slow-rejoin.md) | `node/test_catch_up.py`, `node/cluster/test_rejoin_transfer.py` |
| SQLite WAL reset | fixed | [sqlite-log-bit-flip](sqlite-log-bit-flip.md) | `node/test_metadata_checksums.py`, `node/cluster/test_damage_sweep.py` |
| start-check review 1, operator-d 1 | fixed | [start-check-trusts-stored-releases](start-check-trusts-stored-releases.md) | `node/test_start_check.py` |
| start-check review 2 | fixed | [old-disks-replace-checkpoints](old-disks-replace-checkpoints.md) | `node/cluster/test_old_disks.py` |
| start-check review: stripped signature | [fixed in 0.5.0](../trust-chain.md) | [stripped-backup-without-marker](stripped-backup-without-marker.md) | `node/cluster/test_reconciliation.py` |
| storage 1, core 2 | fixed | [unchecked-working-copy](unchecked-working-copy.md) | `storage/blobs/test_damage.py`, `storage/blobs/test_margin.py` |
| storage 2 | fixed | [epoch-file-bit-flip](epoch-file-bit-flip.md) | `node/cluster/test_damaged_metadata.py`, `node/cluster/test_start_state.py` |
| storage 3, core 6, dependencies 1 | fixed | [unreadable-piece](unreadable-piece.md) | `storage/blobs/test_damage.py`, `storage/blobs/test_margin.py` |
| storage 4 | fixed | [sqlite-log-bit-flip](sqlite-log-bit-flip.md) | `node/test_metadata_checksums.py`, `node/cluster/test_damage_sweep.py` |
| storage 5 | fixed | [false-failure-margin](false-failure-margin.md) | `storage/blobs/test_margin.py`, `node/cluster/test_failure_margin.py`, `administration/test_full_node.py` |
| storage 6, dependencies 3 | fixed | [false-failure-margin](false-failure-margin.md), [blocked-archive](blocked-archive.md) | `storage/blobs/test_margin.py`, `node/cluster/test_failure_margin.py`, `administration/test_full_node.py`, `storage/blobs/test_archive_faults.py` |
| storage 7 | fixed | [false-failure-margin](false-failure-margin.md) | `storage/blobs/test_margin.py`, `node/cluster/test_failure_margin.py`, `administration/test_full_node.py` |
| storage 8 | fixed | [false-failure-margin](false-failure-margin.md) | `storage/blobs/test_margin.py`, `node/cluster/test_failure_margin.py`, `administration/test_full_node.py` |
| storage 9 | fixed | [blocked-archive](blocked-archive.md) | `storage/blobs/test_archive_faults.py` |
| storage 10 | fixed | [archive-reads-fill-disks](archive-reads-fill-disks.md) | `storage/blobs/test_archive_faults.py` |
| storage 11, dependencies 4 | fixed | [unmounted-archive](unmounted-archive.md) | `storage/blobs/test_archive_faults.py` |
| storage 12 | fixed | [lost-archive-object](lost-archive-object.md) | `storage/blobs/test_archive_faults.py` |
| storage 13 | fixed | [lost-pool-blob](lost-pool-blob.md) | `storage/blobs/test_margin.py` |
| storage 14 | fixed | [retention-changes](retention-changes.md) | `node/cluster/test_failure_margin.py`, `storage/blobs/test_archive_faults.py` |
| storage 15 | fixed | [retention-changes](retention-changes.md) | `node/cluster/test_failure_margin.py`, `storage/blobs/test_archive_faults.py` |
| storage 16 | fixed | [cached-check-serves-wrong-bytes](cached-check-serves-wrong-bytes.md) | `storage/blobs/test_damage.py` |
| storage 17 | fixed | [damaged-owner-file](damaged-owner-file.md) | `node/cluster/test_start_state.py`, `node/cluster/test_foreign_disks.py` |
| storage 18 | fixed | [recoding-stalls](recoding-stalls.md) | `storage/blobs/test_archive_faults.py` |
| storage review 1 | fixed | [full-node-beside-hung-volume](full-node-beside-hung-volume.md) | `deterministic/test_stripe_faults.py` |
| storage review 2 | fixed | [early-eviction-counts-as-missing](early-eviction-counts-as-missing.md) | `storage/blobs/test_early_eviction.py` |
| subsampled v3 video, last episode deleted | [fixed in 0.5.0](../log-assumptions.md) | [subsampled-shared-video-refused](subsampled-shared-video-refused.md) | `logs/test_lerobot_alignment.py`, `logs/test_undetectable_faults.py` |
| surplus or missing frames inside a v3 video | [fixed in 0.5.0](../log-assumptions.md) | [displaced-episodes-in-shared-video](displaced-episodes-in-shared-video.md) | `logs/test_lerobot_alignment.py`, `logs/test_undetectable_faults.py` |
| third-pass logs 1 | fixed | [held-out-bag-parts-trained-on](held-out-bag-parts-trained-on.md) | `logs/test_changed_logs.py` |
| third-pass logs 2 | fixed | [held-out-bag-parts-trained-on](held-out-bag-parts-trained-on.md) | `logs/test_changed_logs.py` |
| third-pass logs 3, 4, 5 | fixed | [unaligned-image-padding](unaligned-image-padding.md) | `logs/test_bag_faults.py` |
| third-pass logs 6, 7 | fixed | [hdf5-linked-images](hdf5-linked-images.md) | `logs/test_hdf5_links.py` |
| third-pass logs 8 | open in part | [held-out-bag-parts-trained-on](held-out-bag-parts-trained-on.md) | `logs/test_changed_logs.py` |
| third-pass metadata 1 | fixed | [skipped-rounds-hide-rollback](skipped-rounds-hide-rollback.md) | `site/test_client.py` |
| third-pass restore 1 (X4, cluster 23) | fixed | [revoked-key-reads-blobs](revoked-key-reads-blobs.md) | `node/test_revoked_reader.py` |
| third-pass site 1 (wide view declined) | [fixed in 0.5.0](../site-manifest.md) | [camera-variety-thresholds](camera-variety-thresholds.md) | `logs/test_camera_variety.py` |
| third-pass site 2 (black and frozen camera) | fixed | [camera-variety-thresholds](camera-variety-thresholds.md) | `logs/test_camera_variety.py` |
| trace review 1 | fixed | [gaps-in-trace-repair](gaps-in-trace-repair.md) | `site/test_damaged_round_files.py` |
| trace review 2 | open in part | [unrestorable-files-time-out-audit](unrestorable-files-time-out-audit.md) | `site/test_damaged_round_files.py` |
| trace review 3 | fixed | [trace-changes-during-answer](trace-changes-during-answer.md) | `site/test_changing_trace.py` |
| trace review 4 | fixed | [upgraded-site-withholds-last-answer](upgraded-site-withholds-last-answer.md) | `site/test_changing_trace.py` |
| trace review 5 | fixed | [changed-manifest-fails-audit](changed-manifest-fails-audit.md) | `site/test_changing_trace.py` |
| VP9 with rate changes, jitter and loss | [fixed in 0.5.0](../log-assumptions.md) | [frequent-vp9-losses](frequent-vp9-losses.md) | `logs/test_bag_faults.py`, `logs/test_undetectable_faults.py` |
| X1 | [open in part](../restart-beside-absent-node.md) | [running-majority-stays-down](running-majority-stays-down.md) | `node/cluster/test_old_disks.py` |
| X2 to X12 | text corrected | [documented-limits](documented-limits.md) | None |
