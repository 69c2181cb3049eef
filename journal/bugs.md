# The bugs of 0.3.0

Every bug that was found in 0.3.0 or in its fixes, with its outcome. Each linked entry says who found it, how it showed, the cause, the fix, the test and the cost.
The README's [known issues](../README.md#known-issues) describe what is open. An ID names a tester's report and a number in it; the first pass tested 0.3.0, and the later passes the fixes.

## What the fixes cost

`taskset -c 0-15 python benchmarks/rounds/close_round.py burst --sites 50 --repeats 1` ran on an idle machine of 32 virtual CPUs on a shared host, alternately for 0.3.0 and c8a545c, which has
most of the fixes but does not yet encode each stripe twice. Every delta was accepted and every replay matched.

| | 0.3.0 | c8a545c |
|---|---|---|
| `round_s` | 2.95, 3.57, 4.23 | 3.62, 2.67, 2.53 |
| `burst_s` | 2.61, 3.29, 3.80 | 3.38, 2.38, 2.22 |
| Largest node, GB | 1.17, 1.16, 1.14 | 1.17, 1.16, 1.16 |

The runs of one commit differ by more than 40%, so they show neither a cost nor a gain.

## Outcomes

| ID | Outcome | Entries |
|---|---|---|
| a fix broke `coframe demo` | fixed | [simulated-attackers-decline](bug-simulated-attackers-decline.md) |
| a lead of the core report | fixed | [evicted-handshake](bug-evicted-handshake.md) |
| alert lead | fixed | [upload-errors-raise-no-alert](bug-upload-errors-raise-no-alert.md) |
| cluster 1 | fixed | [damaged-metadata-value](bug-damaged-metadata-value.md) |
| cluster 2 | fixed | [damaged-metadata-value](bug-damaged-metadata-value.md) |
| cluster 3 | fixed | [damaged-metadata-value](bug-damaged-metadata-value.md) |
| cluster 4, cluster 5 | open in part | [forks-from-old-disks](bug-forks-from-old-disks.md) |
| cluster 6 | open | [restore-limits](bug-restore-limits.md) |
| cluster 7, model 26 | open in part | [restore-limits](bug-restore-limits.md) |
| cluster 8 | fixed | [old-state-under-restored-node](bug-old-state-under-restored-node.md) |
| cluster 9 | open | [running-majority-stays-down](bug-running-majority-stays-down.md) |
| cluster 10 | open in part | [slow-minorities](bug-slow-minorities.md) |
| cluster 11 | fixed | [slow-minorities](bug-slow-minorities.md) |
| cluster 12 | fixed | [slow-minorities](bug-slow-minorities.md) |
| cluster 13 | no bug | [slow-minorities](bug-slow-minorities.md) |
| cluster 14 | fixed | [etcd-versions](bug-etcd-versions.md) |
| cluster 15 | no bug | [full-disks-upload-limit](bug-full-disks-upload-limit.md) |
| cluster 16 | fixed | [node-change-during-upgrade](bug-node-change-during-upgrade.md) |
| cluster 17 | fixed | [resizer-commits-without-lock](bug-resizer-commits-without-lock.md) |
| cluster 18 | fixed | [moved-node-restarts](bug-moved-node-restarts.md) |
| cluster 19, 31 | no bug | [storage-limits](bug-storage-limits.md) |
| cluster 20 | no bug | [unbounded-round-end](bug-unbounded-round-end.md) |
| cluster 21 | open | [pool-key-rotation](bug-pool-key-rotation.md) |
| cluster 24 | fixed | [checkpoint-request-cost](bug-checkpoint-request-cost.md) |
| cluster 25 | fixed | [shed-granted-permit](bug-shed-granted-permit.md) |
| cluster 27 | no bug | [slow-minorities](bug-slow-minorities.md) |
| cluster 29 | no bug | [unshared-credits](bug-unshared-credits.md) |
| cluster 30, model 31 | no bug | [upgrade-leftovers](bug-upgrade-leftovers.md) |
| cluster 32, model 35 | fixed | [eased-tests](bug-eased-tests.md) |
| cluster 33, model 36 | no bug | [eased-tests](bug-eased-tests.md) |
| cluster 34, model 40 (upgrade) | no bug | [eased-tests](bug-eased-tests.md) |
| cluster 35, model 39 (checker) | no bug | [eased-tests](bug-eased-tests.md) |
| cluster 36, model 37 | tightened | [eased-tests](bug-eased-tests.md) |
| cluster 37 | no bug | [eased-tests](bug-eased-tests.md) |
| cluster 38, model 41 (skips) | fixed | [eased-tests](bug-eased-tests.md) |
| configurations 1, configurations 6, model 13 | fixed | [trace-outside-audit-range](bug-trace-outside-audit-range.md) |
| configurations 2 | fixed | [audit-checks-displaced](bug-audit-checks-displaced.md) |
| configurations 3 | fixed | [state-hides-frozen-camera](bug-state-hides-frozen-camera.md) |
| configurations 7, pilot 10 | fixed | [configure-discards-given-gate](bug-configure-discards-given-gate.md) |
| configurations 8 | fixed | [deep-export-exceeds-tolerance](bug-deep-export-exceeds-tolerance.md) |
| configurations 9 | fixed | [huge-timeout](bug-huge-timeout.md) |
| core 1 | fixed | [diverged-etcd-member](bug-diverged-etcd-member.md) |
| core 3 | fixed | [failed-request-counted-as-piece](bug-failed-request-counted-as-piece.md) |
| core 5 | fixed | [failing-reducer](bug-failing-reducer.md) |
| dashboard 1 | fixed | [growth-shows-errors](bug-growth-shows-errors.md) |
| dashboard 2 | fixed | [late-refusal](bug-late-refusal.md) |
| dashboard 3 | fixed | [explain-names-honest-site](bug-explain-names-honest-site.md) |
| dashboard 4 | fixed | [skip-reasons-change](bug-skip-reasons-change.md) |
| dashboard 5 | fixed | [dashboard-statements](bug-dashboard-statements.md) |
| dashboard 6 | fixed | [error-reports-miss-sites](bug-error-reports-miss-sites.md) |
| dashboard 7 | fixed | [late-refusal](bug-late-refusal.md) |
| dashboard 8 | fixed | [late-refusal](bug-late-refusal.md), [growth-shows-errors](bug-growth-shows-errors.md), [dashboard-statements](bug-dashboard-statements.md) |
| dependencies 1 (etcd log), `previous/` lead | fixed | [unreadable-etcd-log](bug-unreadable-etcd-log.md) |
| dependencies 2 | fixed | [silent-name-server](bug-silent-name-server.md) |
| dependencies 5 | fixed | [etcd-versions](bug-etcd-versions.md) |
| dependencies 6 | fixed | [dependency-bounds-too-low](bug-dependency-bounds-too-low.md) |
| dependencies 7 | fixed | [rejoin-under-removed-id](bug-rejoin-under-removed-id.md) |
| dependencies 8 | fixed | [disk-metrics-volume](bug-disk-metrics-volume.md) |
| dependencies note (flock) | fixed | [site-lock-over-nfs](bug-site-lock-over-nfs.md) |
| dependencies note (memory.high) | fixed | [memory-high-ignored](bug-memory-high-ignored.md) |
| etcd 3.6 learners | fixed | [etcd-versions](bug-etcd-versions.md) |
| first-pass clients 1 | fixed | [mixed-recordings-other-input](bug-mixed-recordings-other-input.md) |
| first-pass clients 2 | fixed | [mixed-recordings-other-input](bug-mixed-recordings-other-input.md) |
| first-pass clients 3 | fixed | [mixed-units](bug-mixed-units.md) |
| first-pass clients 4 | fixed | [index-outlives-files](bug-index-outlives-files.md) |
| first-pass clients 5 | fixed | [held-out-keys-collide](bug-held-out-keys-collide.md) |
| first-pass clients 6 | fixed | [held-out-keys-collide](bug-held-out-keys-collide.md) |
| first-pass clients 7 | fixed | [hdf5-lock-blocks-recorder](bug-hdf5-lock-blocks-recorder.md) |
| first-pass clients 8 | fixed | [future-commitment-times](bug-future-commitment-times.md) |
| first-pass clients 9 | fixed | [export-precedes-rotation](bug-export-precedes-rotation.md) |
| first-pass clients 10 | fixed | [index-outlives-files](bug-index-outlives-files.md) |
| first-pass clients 11 | fixed | [mixed-recordings-other-input](bug-mixed-recordings-other-input.md) |
| first-pass clients 12 | fixed | [index-outlives-files](bug-index-outlives-files.md) |
| first-pass clients 14 (the site's message) | fixed | [certificate-error-hides-clock](bug-certificate-error-hides-clock.md) |
| first-pass core 1 | fixed | [slow-founder](bug-slow-founder.md) |
| first-pass core 2, 3 | fixed | [blocked-archive](bug-blocked-archive.md) |
| first-pass core 4 | fixed | [move-abandons-needed-disk](bug-move-abandons-needed-disk.md) |
| first-pass core 5 | fixed | [recoding-stalls](bug-recoding-stalls.md) |
| first-pass core 6 | fixed | [hung-api-workers](bug-hung-api-workers.md) |
| first-pass core 7 | fixed | [clock-before-certificates](bug-clock-before-certificates.md) |
| first-pass core 8 | fixed | [clock-ahead-opens-early](bug-clock-ahead-opens-early.md) |
| first-pass lead (old export) | fixed | [old-export-after-skipped-round](bug-old-export-after-skipped-round.md) |
| first-pass lead: null from_timestamp | fixed | [lerobot-invalid-metadata-file](bug-lerobot-invalid-metadata-file.md) |
| first-pass lead: slow links | fixed | [slow-reduction-repeated](bug-slow-reduction-repeated.md) |
| first-pass lead: two command topics | fixed | [mixed-recordings-other-input](bug-mixed-recordings-other-input.md) |
| first-pass operator 2 | fixed | [restore-exceeds-capacity](bug-restore-exceeds-capacity.md) |
| first-pass operator 3 | fixed | [false-failure-margin](bug-false-failure-margin.md) |
| first-pass operator 4 | fixed | [lost-rounds-escape-retention](bug-lost-rounds-escape-retention.md) |
| first-pass operator 5 | fixed | [restored-pool-addresses](bug-restored-pool-addresses.md) |
| found while fixing: Sites were sent away from a node that had just started | fixed | [starting-node-is-avoided](bug-starting-node-is-avoided.md) |
| guards 1 | fixed | [revoked-key-finishes-request](bug-revoked-key-finishes-request.md) |
| guards 2, rounds 1, core 4 | open in part | [withheld-answer-credit](bug-withheld-answer-credit.md) |
| guards 3, guards 5 | fixed | [invalid-json-blocks-workers](bug-invalid-json-blocks-workers.md) |
| guards 4 (API side) | fixed | [unrecorded-answers](bug-unrecorded-answers.md) |
| guards 4 (storage part) | fixed | [answers-use-the-reserve](bug-answers-use-the-reserve.md) |
| guards 6, node-changes 10 | fixed | [open-upload-race](bug-open-upload-race.md) |
| guards 7 | fixed | [token-requests-unlimited](bug-token-requests-unlimited.md) |
| guards 8, and the restore endpoints of guards 3 | fixed | [restore-uploads](bug-restore-uploads.md) |
| guards 9 | fixed | [key-rotations-block-reissue](bug-key-rotations-block-reissue.md) |
| guards 10 | fixed | [etcd-versions](bug-etcd-versions.md) |
| lead: a bad read-back deletes an archive object | fixed | [archive-object-deleted](bug-archive-object-deleted.md) |
| lead: a pending revert's weights | fixed | [archive-reads-fill-disks](bug-archive-reads-fill-disks.md) |
| lead: emptied volume | fixed | [false-failure-margin](bug-false-failure-margin.md) |
| lead: two records of a restored pool's last round | fixed | [outdated-member-stops-pool](bug-outdated-member-stops-pool.md) |
| libaom false gaps | fixed | [frequent-vp9-losses](bug-frequent-vp9-losses.md) |
| logs 1 | fixed | [bag-clock-step](bug-bag-clock-step.md) |
| logs 2 | fixed | [hdf5-external-links](bug-hdf5-external-links.md) |
| logs 3 | open in part | [lerobot-contradictory-metadata](bug-lerobot-contradictory-metadata.md) |
| logs 4, 15 | fixed | [lerobot-misaligned-frames](bug-lerobot-misaligned-frames.md) |
| logs 5 | fixed | [video-topic-corrupt-frames](bug-video-topic-corrupt-frames.md) |
| logs 6 | fixed | [video-topic-corrupt-frames](bug-video-topic-corrupt-frames.md) |
| logs 7 | fixed | [wrong-pixels](bug-wrong-pixels.md) |
| logs 8 | fixed | [wrong-pixels](bug-wrong-pixels.md) |
| logs 9 | fixed | [wrong-pixels](bug-wrong-pixels.md) |
| logs 10 | fixed | [wrong-pixels](bug-wrong-pixels.md) |
| logs 11 | fixed | [lerobot-invalid-metadata-file](bug-lerobot-invalid-metadata-file.md) |
| logs 12 | fixed | [unselected-joint-array](bug-unselected-joint-array.md) |
| logs 13 | fixed | [slow-download-advice](bug-slow-download-advice.md) |
| memory error in a stripe's encoding | fixed | [stripe-encoding-error](bug-stripe-encoding-error.md) |
| model 1, 4, 14 | open | [audit-sampling](bug-audit-sampling.md) |
| model 2 | open | [floor-plan-disclosure](bug-floor-plan-disclosure.md) |
| model 3 | open | [harm-within-the-gates](bug-harm-within-the-gates.md) |
| model 5 | open in part | [video-topic-corrupt-frames](bug-video-topic-corrupt-frames.md) |
| model 6 | open | [log-reader-limits](bug-log-reader-limits.md) |
| model 7 | open | [small-pool-regression](bug-small-pool-regression.md) |
| model 8 | open | [floor-plan-disclosure](bug-floor-plan-disclosure.md) |
| model 9 | open | [quorum-counts-deltas-not-weight](bug-quorum-counts-deltas-not-weight.md) |
| model 10 | open | [old-format-limits](bug-old-format-limits.md) |
| model 11 | open | [harm-within-the-gates](bug-harm-within-the-gates.md) |
| model 12 | open | [harm-within-the-gates](bug-harm-within-the-gates.md) |
| model 15 | open | [restored-site-forgets-seeds](bug-restored-site-forgets-seeds.md) |
| model 16 | fixed | [portable-aes-timing](bug-portable-aes-timing.md) |
| model 17, cluster 26 | open | [replay-accepts-dropped-momentum](bug-replay-accepts-dropped-momentum.md) |
| model 18 | no bug | [site-replay-is-partial](bug-site-replay-is-partial.md) |
| model 19 | fixed | [encoder-has-no-resource-limit](bug-encoder-has-no-resource-limit.md) |
| model 20 | open | [audit-sampling](bug-audit-sampling.md) |
| model 21 | open in part | [explain-thresholds](bug-explain-thresholds.md) |
| model 22 | open | [error-reports-miss-sites](bug-error-reports-miss-sites.md) |
| model 23 | no bug | [finetune-fallback](bug-finetune-fallback.md) |
| model 24 | fixed | [edited-episode-trains-held-out](bug-edited-episode-trains-held-out.md) |
| model 25 | open | [old-format-limits](bug-old-format-limits.md) |
| model 27, 29; cluster 22, 23, 28 | no bug | [documented-limits](bug-documented-limits.md) |
| model 28 | open | [harm-within-the-gates](bug-harm-within-the-gates.md) |
| model 30 | open in part | [log-reader-limits](bug-log-reader-limits.md) |
| model 32 | fixed | [log-reader-limits](bug-log-reader-limits.md) |
| model 33 | open in part | [floor-plan-disclosure](bug-floor-plan-disclosure.md) |
| model 34 | fixed | [output-replaces-similar-file](bug-output-replaces-similar-file.md) |
| model 38 | fixed | [eased-tests](bug-eased-tests.md) |
| model 39 (mixture entry) | fixed | [eased-tests](bug-eased-tests.md) |
| model 40 (version 1 forgers) | not restored | [eased-tests](bug-eased-tests.md) |
| node-changes 1 | fixed | [move-abandons-needed-disk](bug-move-abandons-needed-disk.md) |
| node-changes 2 | fixed | [sites-miss-new-addresses](bug-sites-miss-new-addresses.md) |
| node-changes 3 | fixed | [administrators-revoke-each-other](bug-administrators-revoke-each-other.md) |
| node-changes 5 | fixed | [late-write-into-recycled-file](bug-late-write-into-recycled-file.md) |
| node-changes 7 | fixed | [damaged-update-stripe](bug-damaged-update-stripe.md) |
| operations 1, node-changes 6 | fixed | [restore-forks-chain](bug-restore-forks-chain.md) |
| operations 2 | fixed | [lost-round-roster-entry](bug-lost-round-roster-entry.md) |
| operations 3, first-pass operator 1 | fixed | [restore-deletes-weights](bug-restore-deletes-weights.md) |
| operations 4 | fixed | [replaced-administrator-key](bug-replaced-administrator-key.md) |
| operations 5 | fixed | [repeated-revert](bug-repeated-revert.md) |
| operations 6 | fixed | [late-member-request](bug-late-member-request.md) |
| operations 7 and 13, node-changes 9 | fixed | [commands-before-reconcile](bug-commands-before-reconcile.md) |
| operations 8 | fixed | [old-state-under-restored-node](bug-old-state-under-restored-node.md) |
| operations 9, 10 and 14, pilot 1 and 13 | fixed | [restore-names-lost-blobs](bug-restore-names-lost-blobs.md) |
| operations 11, node-changes 4 and 8, and the leads on the order of reads and on the manifest size | fixed | [incomplete-backup](bug-incomplete-backup.md) |
| operations 12, configurations 4 | fixed | [configure-discards-quorum-percent](bug-configure-discards-quorum-percent.md) |
| operations 15, and the lead on `--via` addresses | fixed | [repeated-node-change](bug-repeated-node-change.md) |
| pilot 3 | fixed | [status-races-publication](bug-status-races-publication.md) |
| pilot 4 | fixed | [join-advice-is-refused](bug-join-advice-is-refused.md) |
| pilot 5 | fixed | [evaluate-filters-other-data](bug-evaluate-filters-other-data.md) |
| pilot 6 | fixed | [finetune-ignores-interrupt](bug-finetune-ignores-interrupt.md) |
| pilot 8 | fixed | [data-path-needs-working-directory](bug-data-path-needs-working-directory.md) |
| pilot 9, site lead (forbidden export) | fixed | [evaluate-needs-lost-blobs](bug-evaluate-needs-lost-blobs.md) |
| pilot 12 | fixed | [explain-names-honest-site](bug-explain-names-honest-site.md) |
| pilot 14 | fixed | [printed-commands-unquoted](bug-printed-commands-unquoted.md) |
| random secrets, ports | fixed | [nondeterministic-tests](bug-nondeterministic-tests.md) |
| rounds 2 | fixed | [unshared-credits](bug-unshared-credits.md) |
| rounds 3, lead 4 | fixed | [full-disks-upload-limit](bug-full-disks-upload-limit.md) |
| rounds 4, lead 3 | fixed | [hung-api-workers](bug-hung-api-workers.md) |
| rounds 5 | fixed | [unshared-credits](bug-unshared-credits.md) |
| rounds 6 | fixed | [rejoin-under-removed-id](bug-rejoin-under-removed-id.md) |
| rounds 7 | fixed | [one-way-peer-cut](bug-one-way-peer-cut.md) |
| rounds 8 | fixed | [stalled-node-holds-requests](bug-stalled-node-holds-requests.md) |
| rounds lead 5 | fixed | [unshared-credits](bug-unshared-credits.md) |
| rounds lead 6; guards leads on caches | fixed | [old-round-cache-eviction](bug-old-round-cache-eviction.md) |
| rounds lead 7 | fixed | [plain-text-library-logs](bug-plain-text-library-logs.md) |
| scale 1 | fixed | [capacity-scan](bug-capacity-scan.md) |
| scale 2, and the lead on concurrent requests | fixed | [reconcile-never-finishes](bug-reconcile-never-finishes.md) |
| scale 3 | fixed | [reports-fill-disks](bug-reports-fill-disks.md) |
| scale 4 | fixed | [slow-revert](bug-slow-revert.md) |
| scale 5, logs 14 | fixed | [invitation-file-names](bug-invitation-file-names.md) |
| scale 6 | fixed | [large-revocation](bug-large-revocation.md) |
| scale lead: checkpoint size | no bug | [documented-limits](bug-documented-limits.md) |
| scale lead: rejoin with a large database | fixed | [slow-rejoin](bug-slow-rejoin.md) |
| scale: revert far back | open | [outer-rate-after-revert](bug-outer-rate-after-revert.md) |
| second-pass blobs 1 | fixed | [evicted-reports-need-the-archive](bug-evicted-reports-need-the-archive.md) |
| second-pass blobs 2 | open | [evicted-reports-need-the-archive](bug-evicted-reports-need-the-archive.md) |
| second-pass blobs 3 | fixed | [expiry-counted-as-loss](bug-expiry-counted-as-loss.md) |
| second-pass guards 1 | fixed | [interrupted-reissue](bug-interrupted-reissue.md) |
| second-pass guards 2 | fixed | [sites-keep-removed-addresses](bug-sites-keep-removed-addresses.md) |
| second-pass guards 3 | fixed | [restart-hides-dead-node](bug-restart-hides-dead-node.md) |
| second-pass logs 1, 9 | open in part | [decimated-vp9-topic](bug-decimated-vp9-topic.md) |
| second-pass logs 2, 6 | fixed | [clock-step-at-irregular-rates](bug-clock-step-at-irregular-rates.md) |
| second-pass logs 3, 7 | fixed | [unit-check-and-idle-robots](bug-unit-check-and-idle-robots.md) |
| second-pass logs 4 | fixed | [hdf5-linked-attributes](bug-hdf5-linked-attributes.md) |
| second-pass logs 5, 8 | fixed | [lerobot-selected-rows-refused](bug-lerobot-selected-rows-refused.md) |
| second-pass metadata 1 | fixed | [outdated-member-stops-pool](bug-outdated-member-stops-pool.md) |
| second-pass metadata 2 | fixed | [waiting-site-sends-no-proof](bug-waiting-site-sends-no-proof.md) |
| second-pass metadata 3 | fixed | [restored-node-refuses-own-disk](bug-restored-node-refuses-own-disk.md) |
| second-pass restore 1 | open in part | [restore-reuses-revision-number](bug-restore-reuses-revision-number.md) |
| second-pass restore 2, 3, 4 | fixed | [slow-site-blocks-reconcile](bug-slow-site-blocks-reconcile.md) |
| second-pass restore 5 | fixed | [unrepeatable-commands](bug-unrepeatable-commands.md) |
| second-pass restore 6 | fixed | [unrepeatable-commands](bug-unrepeatable-commands.md) |
| second-pass rounds 1 (round never closes without NAT hairpinning) | fixed | [own-address-stops-round-time](bug-own-address-stops-round-time.md) |
| second-pass rounds 2 (overload excuses a withheld answer) | open | [overload-excuses-withheld-answer](bug-overload-excuses-withheld-answer.md) |
| second-pass site 1 (one frozen camera) | fixed | [one-frozen-camera](bug-one-frozen-camera.md) |
| second-pass site 2 (answers cannot resume) | fixed | [answers-cannot-resume](bug-answers-cannot-resume.md) |
| short clock steps, late writes | open in part | [short-clock-step-among-irregular-frames](bug-short-clock-step-among-irregular-frames.md) |
| site 1, configurations 5, site lead (genesis configuration) | fixed | [min-quorum-pinned-too-low](bug-min-quorum-pinned-too-low.md) |
| site 2, pilot 7 | fixed | [pending-delta-ignores-limits](bug-pending-delta-ignores-limits.md) |
| site 3, site 14, first-pass clients 13 | fixed | [failed-rescan-persists](bug-failed-rescan-persists.md) |
| site 4 | fixed | [damaged-state-accuses-pool](bug-damaged-state-accuses-pool.md) |
| site 5 | fixed | [concurrent-rotations-lose-key](bug-concurrent-rotations-lose-key.md) |
| site 6, pilot 2, site lead (stale rotation) | fixed | [exports-ignore-site-inputs](bug-exports-ignore-site-inputs.md) |
| site 7, site lead (trace fills the disk) | fixed | [full-disk-abandons-audit](bug-full-disk-abandons-audit.md) |
| site 8 | fixed | [audit-waits-for-logs](bug-audit-waits-for-logs.md) |
| site 9 | fixed | [site-replay-misses-lost-rounds](bug-site-replay-misses-lost-rounds.md) |
| site 10 | fixed | [advancing-download-times-out](bug-advancing-download-times-out.md) |
| site 11 | fixed | [damaged-weights-fail-audit](bug-damaged-weights-fail-audit.md) |
| site 12 | fixed | [follow-trusts-any-cosignature](bug-follow-trusts-any-cosignature.md) |
| site 13 | fixed | [partial-copy-trains-held-out](bug-partial-copy-trains-held-out.md) |
| site 15 | fixed | [declining-site-reports-errors](bug-declining-site-reports-errors.md) |
| site 16 | fixed | [status-hides-refused-key](bug-status-hides-refused-key.md) |
| site 17 | fixed | [killed-export-leaves-file](bug-killed-export-leaves-file.md) |
| site 18, pilot 11 | fixed | [site-replay-omits-aborted-round](bug-site-replay-omits-aborted-round.md) |
| site 19, pilot 15 | fixed | [python-api-raises-numpy-errors](bug-python-api-raises-numpy-errors.md) |
| site leads (--follow batches, --auditor-key) | fixed | [auditor-never-catches-up](bug-auditor-never-catches-up.md) |
| site leads (join, rotate-key) | fixed | [interrupted-key-change](bug-interrupted-key-change.md) |
| slow rejoin of a young cluster | fixed | [slow-rejoin](bug-slow-rejoin.md) |
| SQLite WAL reset | fixed | [sqlite-log-bit-flip](bug-sqlite-log-bit-flip.md) |
| storage 1, core 2 | fixed | [unchecked-working-copy](bug-unchecked-working-copy.md) |
| storage 2 | fixed | [epoch-file-bit-flip](bug-epoch-file-bit-flip.md) |
| storage 3, core 6, dependencies 1 | fixed | [unreadable-piece](bug-unreadable-piece.md) |
| storage 4 | fixed | [sqlite-log-bit-flip](bug-sqlite-log-bit-flip.md) |
| storage 5 | fixed | [false-failure-margin](bug-false-failure-margin.md) |
| storage 6, dependencies 3 | fixed | [false-failure-margin](bug-false-failure-margin.md), [blocked-archive](bug-blocked-archive.md) |
| storage 7 | fixed | [false-failure-margin](bug-false-failure-margin.md) |
| storage 8 | fixed | [false-failure-margin](bug-false-failure-margin.md) |
| storage 9 | fixed | [blocked-archive](bug-blocked-archive.md) |
| storage 10 | fixed | [archive-reads-fill-disks](bug-archive-reads-fill-disks.md) |
| storage 11, dependencies 4 | open in part | [unmounted-archive](bug-unmounted-archive.md) |
| storage 12 | fixed | [lost-archive-object](bug-lost-archive-object.md) |
| storage 13 | fixed | [lost-pool-blob](bug-lost-pool-blob.md) |
| storage 14 | fixed | [retention-changes](bug-retention-changes.md) |
| storage 15 | fixed | [retention-changes](bug-retention-changes.md) |
| storage 16 | fixed | [cached-check-serves-wrong-bytes](bug-cached-check-serves-wrong-bytes.md) |
| storage 17 | fixed | [damaged-owner-file](bug-damaged-owner-file.md) |
| storage 18 | fixed | [recoding-stalls](bug-recoding-stalls.md) |
| subsampled v3 video, last episode deleted | fixed | [subsampled-shared-video-refused](bug-subsampled-shared-video-refused.md) |
| surplus inside v3, 60 fps video, first row trimmed, H.264 in AVI | open | [subsampled-shared-video-refused](bug-subsampled-shared-video-refused.md) |
| third-pass logs 1 | fixed | [held-out-bag-parts-trained-on](bug-held-out-bag-parts-trained-on.md) |
| third-pass logs 2 | fixed | [held-out-bag-parts-trained-on](bug-held-out-bag-parts-trained-on.md) |
| third-pass logs 3, 4, 5 | fixed | [unaligned-image-padding](bug-unaligned-image-padding.md) |
| third-pass logs 6, 7 | fixed | [hdf5-linked-images](bug-hdf5-linked-images.md) |
| third-pass logs 8 | open | [held-out-bag-parts-trained-on](bug-held-out-bag-parts-trained-on.md) |
| third-pass metadata 1 | fixed | [skipped-rounds-hide-rollback](bug-skipped-rounds-hide-rollback.md) |
| third-pass restore 1 (X4, cluster 23) | fixed | [revoked-key-reads-blobs](bug-revoked-key-reads-blobs.md) |
| third-pass site 1 (wide view declined) | fixed | [camera-variety-thresholds](bug-camera-variety-thresholds.md) |
| third-pass site 2 (black and frozen camera) | fixed | [camera-variety-thresholds](bug-camera-variety-thresholds.md) |
| VP9 with rate changes, jitter and loss | open in part | [frequent-vp9-losses](bug-frequent-vp9-losses.md) |
| X2 to X11 | text corrected | [documented-limits](bug-documented-limits.md) |
