# The bugs of 0.5.0

Every bug that was found in 0.5.0 or in its fixes, with its outcome. Each entry says who found it, how it showed, the cause, the fix, the test and the cost. The README's [known issues](../../README.md#known-issues) describe what is open.
An ID names a tester's report and a number in it. The reports named `second`, `third` and `fourth` are of later testers, and `known` lists what the journal and the tests of 0.5.0 already admitted. Two IDs with one entry are one bug. [The leads](0.5.0-leads.md) are listed apart.

| Group | Found | Fixed | In part | Open |
|---|---|---|---|---|
| The first testers' bugs with a script | 94 | 88 | 6 | 0 |
| Their other entries: the dashboard, the review, separate machines, and two that were only read | 28 | 25 | 3 | 0 |
| `known` | 77 | 23 | 30 | 24 |
| The later testers' bugs | 41 | 38 | 2 | 1 |
| Leads, and finds in or during a fix | 93 | 84 | 6 | 3 |

The second row includes eight entries that repeat a bug of the first. The last counts this table's rows, so it omits regressions that only their fix's entry describes.

| ID | Outcome | Entries |
|---|---|---|
| guards 1 | fixed | [reissued-site-forks-chain](reissued-site-forks-chain.md) |
| guards 2 | fixed | [unsigned-log-head-stops-pool](unsigned-log-head-stops-pool.md) |
| guards 3 | fixed | [replaced-node-key-blocks-recovery](replaced-node-key-blocks-recovery.md) |
| guards 4 | fixed | [lagging-site-cannot-catch-up](lagging-site-cannot-catch-up.md) |
| guards 5 | fixed | [altered-chain-blocks-administration](altered-chain-blocks-administration.md) |
| guards 6 | fixed | [former-administrator-removes-nodes](former-administrator-removes-nodes.md) |
| guards 7 | fixed | [held-revocation-is-undone](held-revocation-is-undone.md) |
| guards 8 | fixed | [restored-pool-serves-deltas](restored-pool-serves-deltas.md) |
| guards 9 | fixed | [key-withdrawals-not-logged](key-withdrawals-not-logged.md) |
| guards 10 | fixed | [reissued-sites-deadlock-recovery](reissued-sites-deadlock-recovery.md) |
| guards 11 | fixed | [root-rotation-after-restore](root-rotation-after-restore.md) |
| guards 12 | fixed | [approval-applies-nothing](approval-applies-nothing.md) |
| guards 13 | fixed | [log-upload-stalls-worker](log-upload-stalls-worker.md) |
| guards 14 | fixed | [member-changes-skip-approval](member-changes-skip-approval.md) |
| guards 15 | fixed | [member-changes-skip-approval](member-changes-skip-approval.md) |
| guards 16 | fixed | [one-member-blocks-key-rotations](one-member-blocks-key-rotations.md) |
| core 1 | fixed | [small-fill-blocks-publication](small-fill-blocks-publication.md) |
| core 2 | fixed | [references-not-repaired](references-not-repaired.md) |
| core 3 | fixed | [restore-drops-references](restore-drops-references.md) |
| core 4 | fixed | [lagging-site-cannot-catch-up](lagging-site-cannot-catch-up.md) |
| core 5 | fixed | [etcd-rules-stop-majority](etcd-rules-stop-majority.md) |
| core 6 | fixed | [outage-discards-share](outage-discards-share.md) |
| core 7 | fixed | [unread-report-deletes-references](unread-report-deletes-references.md) |
| core 8 | fixed | [recovery-discards-unreadable-round](recovery-discards-unreadable-round.md) |
| core 9 | fixed | [full-disks-block-round-end](full-disks-block-round-end.md) |
| core 10 | fixed | [wrong-heartbeat-crashes-peers](wrong-heartbeat-crashes-peers.md) |
| core 11 | fixed | [wrong-heartbeat-closes-round](wrong-heartbeat-closes-round.md) |
| fourth core 1 | fixed | [return-stops-at-intact-rounds](return-stops-at-intact-rounds.md) |
| fourth operator 3 | fixed | [return-stops-at-intact-rounds](return-stops-at-intact-rounds.md) |
| fourth core 5 | fixed | [late-audit-keeps-offense](late-audit-keeps-offense.md) |
| fourth core 6 | fixed | [late-audit-keeps-offense](late-audit-keeps-offense.md) |
| fourth core 3 | fixed | [return-stops-at-intact-rounds](return-stops-at-intact-rounds.md) |
| fourth operator 2 | fixed | [revoked-site-cannot-return-deltas](revoked-site-cannot-return-deltas.md) |
| operator 1 | fixed | [abandoned-sites-block-rounds](abandoned-sites-block-rounds.md) |
| operator 2 | fixed | [references-not-repaired](references-not-repaired.md) |
| operator 3 | fixed | [restore-forks-key-set](restore-forks-key-set.md) |
| operator 4 | fixed | [restore-with-replaced-api-authority](restore-with-replaced-api-authority.md) |
| operator 5 | fixed in part | [restore-in-first-grown-round](restore-in-first-grown-round.md) |
| operator 6 | fixed | [restore-drops-references](restore-drops-references.md) |
| operator 7 | fixed | [move-deadlocks-two-regions](move-deadlocks-two-regions.md) |
| operator 8 | fixed | [invitation-from-before-upgrade](invitation-from-before-upgrade.md) |
| operator 9 | fixed | [root-rotation-after-restore](root-rotation-after-restore.md) |
| operator 10 | fixed | [grown-bundle-has-extra-file](grown-bundle-has-extra-file.md) |
| records 1 | fixed in part | [etcd-rules-stop-majority](etcd-rules-stop-majority.md) |
| records 2 | fixed | [rollback-loses-open-round](rollback-loses-open-round.md) |
| records 3 | fixed | [rollback-leaves-false-evidence](rollback-leaves-false-evidence.md) |
| records 4 | fixed | [rollback-penalizes-answered-audit](rollback-penalizes-answered-audit.md) |
| replay 1 | fixed | [equal-payloads-fill](equal-payloads-fill.md) |
| replay 2 | fixed | [replay-skips-authorization](replay-skips-authorization.md) |
| replay 3 | fixed | [explain-omits-fills](explain-omits-fills.md), [fill-above-residual-limit](fill-above-residual-limit.md) |
| replay 4 | fixed | [revoked-delta-filled](revoked-delta-filled.md) |
| replay 5 | fixed | [reissued-site-cannot-replay](reissued-site-cannot-replay.md) |
| limits 1 | fixed | [probes-starve-a-restarted-pool](probes-starve-a-restarted-pool.md) |
| limits 2 | fixed | [repair-misses-old-rounds](repair-misses-old-rounds.md) |
| limits 3 | fixed | [read-events-break-backups](read-events-break-backups.md) |
| limits 4 | fixed in part | [joins-block-openings](joins-block-openings.md) |
| follow-up 1 | fixed | [unread-report-deletes-references](unread-report-deletes-references.md) |
| follow-up 2 | fixed | [etcd-rules-stop-majority](etcd-rules-stop-majority.md) |
| follow-up 3 | fixed | [trial-restore-revokes-keys](trial-restore-revokes-keys.md) |
| follow-up 4 | fixed | [growth-releases-best-revision](growth-releases-best-revision.md) |
| follow-up 5 | fixed | [etcd-rules-stop-majority](etcd-rules-stop-majority.md) |
| follow-up 6 | fixed | [backup-skips-references](backup-skips-references.md) |
| follow-up 7 | fixed | [named-indices-not-sampled](named-indices-not-sampled.md) |
| follow-up 8 | fixed | [key-withdrawals-not-logged](key-withdrawals-not-logged.md) |
| follow-up 9 | fixed | [abort-in-recovery](abort-in-recovery.md) |
| follow-up 10 | fixed | [site-rotation-withholds-revision](site-rotation-withholds-revision.md) |
| partial-faults 1 | fixed in part | [etcd-rules-stop-majority](etcd-rules-stop-majority.md), [congested-link-holds-uploads](congested-link-holds-uploads.md) |
| partial-faults 2 | fixed | [slow-status-with-lost-region](slow-status-with-lost-region.md) |
| partial-faults 3 | fixed in part | [restored-link-leaves-region-unavailable](restored-link-leaves-region-unavailable.md) |
| partial-faults 4 | fixed | [returning-node-delays-publication](returning-node-delays-publication.md) |
| partial-faults 5 | fixed | [slow-status-with-lost-region](slow-status-with-lost-region.md) |
| separate-machines 1 | fixed in part | [etcd-rules-stop-majority](etcd-rules-stop-majority.md), [congested-link-holds-uploads](congested-link-holds-uploads.md) |
| separate-machines 2 | fixed | [returning-node-delays-publication](returning-node-delays-publication.md) |
| separate-machines 3 | fixed in part | [restored-link-leaves-region-unavailable](restored-link-leaves-region-unavailable.md) |
| separate-machines 4 | fixed | [slow-status-with-lost-region](slow-status-with-lost-region.md) |
| separate-machines 5 | fixed in part | [margin-after-short-fault](margin-after-short-fault.md) |
| site 1 | fixed | [stale-listing-blocks-training](stale-listing-blocks-training.md) |
| site 2 | fixed | [renamed-named-episodes-trained-on](renamed-named-episodes-trained-on.md) |
| site 3 | fixed | [long-bags-leave-one-episode-in-batch](long-bags-leave-one-episode-in-batch.md) |
| site 4 | fixed | [frequent-rescans-freeze-batch](frequent-rescans-freeze-batch.md) |
| site 5 | fixed | [partial-download-refused](partial-download-refused.md) |
| site 6 | fixed | [missing-settings-bypass-proxy](missing-settings-bypass-proxy.md), [repeated-join-drops-settings](repeated-join-drops-settings.md) |
| site 7 | fixed | [store-outage-keeps-deleted-recordings](store-outage-keeps-deleted-recordings.md) |
| site 8 | fixed | [rescan-misses-deleted-episodes](rescan-misses-deleted-episodes.md) |
| site 9 | fixed | [removed-episode-keeps-unit-ambiguous](removed-episode-keeps-unit-ambiguous.md) |
| site 10 | fixed | [limit-edit-discards-buffer](limit-edit-discards-buffer.md) |
| site 11 | fixed | [batches-undercount-data-sets](batches-undercount-data-sets.md) |
| public-reports 1 | fixed | [stored-frame-times-ignored](stored-frame-times-ignored.md) |
| public-reports 2 | fixed | [clock-read-as-action](clock-read-as-action.md) |
| public-reports 3 | fixed | [ros2-byte-signed](ros2-byte-signed.md) |
| public-reports 4 | fixed | [depth-map-as-camera](depth-map-as-camera.md) |
| public-reports 5 | fixed | [unparsable-key-ends-listing](unparsable-key-ends-listing.md) |
| public-reports 6 | fixed | [ros-definition-refused](ros-definition-refused.md) |
| public-reports 7 | fixed | [aws-variables-refused](aws-variables-refused.md) |
| public-reports 8 | fixed | [unsupported-representation-unnamed](unsupported-representation-unnamed.md) |
| public-reports 9 | fixed | [unsupported-representation-unnamed](unsupported-representation-unnamed.md) |
| public-reports 10 | fixed | [directory-marker-as-log](directory-marker-as-log.md) |
| public-reports 11 | fixed | [unsupported-representation-unnamed](unsupported-representation-unnamed.md) |
| dependencies 1 | fixed | [unservable-object-stops-site](unservable-object-stops-site.md) |
| dependencies 2 | fixed | [unparsable-key-ends-listing](unparsable-key-ends-listing.md) |
| dependencies 3 | fixed | [prefix-policy-refused](prefix-policy-refused.md) |
| dependencies 4 | fixed | [aws-variables-refused](aws-variables-refused.md) |
| dependencies 5 | fixed | [skipped-counter-falls](skipped-counter-falls.md) |
| dependencies 6 | fixed | [chart-repeated-join](chart-repeated-join.md) |
| dependencies 7 | fixed | [onnx-export-changes-encoder](onnx-export-changes-encoder.md) |
| dependencies 8 | fixed | [aws-variables-refused](aws-variables-refused.md) |
| dependencies 9 | fixed | [directory-marker-as-log](directory-marker-as-log.md) |
| dependencies 10 | fixed | [rosbags-lower-bound](rosbags-lower-bound.md) |
| dependencies 11 | fixed | [chart-regions](chart-regions.md) |
| dependencies 12 | fixed | [chart-rolling-update](chart-rolling-update.md) |
| pilot 1 | fixed in part | [round-waits-for-revoked-site](round-waits-for-revoked-site.md) |
| pilot 2 | fixed | [unit-advice-wrong-factor](unit-advice-wrong-factor.md) |
| pilot 3 | fixed | [growth-explained-as-conversion](growth-explained-as-conversion.md) |
| pilot 4 | fixed | [evaluate-blames-pairing](evaluate-blames-pairing.md) |
| pilot 5 | fixed | [example-ratios-outdated](example-ratios-outdated.md) |
| pilot 6 | fixed | [configure-applies-ignored-keys](configure-applies-ignored-keys.md) |
| pilot, a lead | fixed | [needless-camera-adapter](needless-camera-adapter.md) |
| pilot, a lead | fixed in part | [damped-delta-names-no-gate](damped-delta-names-no-gate.md) |
| dashboard 1 | fixed | [stalled-rounds-not-reported](stalled-rounds-not-reported.md) |
| dashboard 2 | fixed | [extension-counts-sites](extension-counts-sites.md) |
| dashboard 3 | fixed | [recovery-notice-omits-organizations](recovery-notice-omits-organizations.md) |
| dashboard 4 | fixed | [no-page-without-quorum](no-page-without-quorum.md) |
| dashboard 5 | fixed | [withheld-revision-mixed-into-tiles](withheld-revision-mixed-into-tiles.md) |
| dashboard 6 | fixed | [dashboard-small-faults](dashboard-small-faults.md) |
| review 1 | fixed | [unread-report-deletes-references](unread-report-deletes-references.md) |
| review 2 | fixed | [wrong-heartbeat-crashes-peers](wrong-heartbeat-crashes-peers.md) |
| review 3 | fixed | [wrong-heartbeat-closes-round](wrong-heartbeat-closes-round.md) |
| review 4 | fixed | [full-disks-block-round-end](full-disks-block-round-end.md) |
| review 5 | fixed | [wrong-refusal-gives-offense](wrong-refusal-gives-offense.md) |
| review 6 | fixed | [timeout-accepts-best-revision](timeout-accepts-best-revision.md) |
| review 7 | fixed | [witness-dies-silently](witness-dies-silently.md) |
| review 8 | fixed | [worker-outlives-recovery](worker-outlives-recovery.md) |
| review 9 | fixed | [unloadable-round-has-no-deadline](unloadable-round-has-no-deadline.md) |
| review 10 | fixed | [references-of-replaced-report](references-of-replaced-report.md) |
| review 11 | fixed | [outage-discards-share](outage-discards-share.md) |
| review 12 | fixed | [returning-node-delays-publication](returning-node-delays-publication.md) |
| review 13 | fixed | [key-follower-is-unsupervised](key-follower-is-unsupervised.md) |
| review 14 | fixed | [hung-worker-never-restarted](hung-worker-never-restarted.md) |
| review 15 | fixed | [trust-lock-blocks-site](trust-lock-blocks-site.md) |
| second core 1 | fixed | [read-error-drops-answered-deltas](read-error-drops-answered-deltas.md) |
| second core 2 | fixed | [sites-stay-on-hung-node](sites-stay-on-hung-node.md) |
| second core 3 | fixed | [sites-stay-on-hung-node](sites-stay-on-hung-node.md) |
| second clients 1 | fixed | [sites-stay-on-hung-node](sites-stay-on-hung-node.md) |
| second clients 2 | fixed | [sudo-apply-is-ignored](sudo-apply-is-ignored.md) |
| second clients 3 | fixed | [invalid-edit-hides-apply](invalid-edit-hides-apply.md) |
| second clients 4 | fixed | [reader-reissued-before-first-round](reader-reissued-before-first-round.md) |
| second clients 5 | fixed | [transform-survives-other-logs](transform-survives-other-logs.md) |
| second clients 6 | fixed | [follower-skips-reused-rounds](follower-skips-reused-rounds.md) |
| second clients 7 | fixed | [adapter-change-drops-centering](adapter-change-drops-centering.md) |
| second operator 1 | fixed | [unlogged-revocation-blocks-restore](unlogged-revocation-blocks-restore.md) |
| second operator 2 | fixed | [full-disk-skips-api-certificate](full-disk-skips-api-certificate.md) |
| second operator 3 | fixed | [thread-start-hangs](thread-start-hangs.md) |
| second operator 4 | fixed in part | [interrupted-removal-stops-rounds](interrupted-removal-stops-rounds.md) |
| second operator 5 | fixed | [interrupted-authority-blocks-certification](interrupted-authority-blocks-certification.md) |
| second operator 6 | fixed | [full-restored-disk-blames-sites](full-restored-disk-blames-sites.md) |
| second operator 7 | fixed | [thread-start-hangs](thread-start-hangs.md) |
| third clients 1 | fixed | [balancer-keeps-wrong-node](balancer-keeps-wrong-node.md) |
| third clients 2 | fixed | [abandoned-export-crashes-site](abandoned-export-crashes-site.md) |
| third clients 3 | fixed | [pinned-export-blocks-rounds](pinned-export-blocks-rounds.md) |
| third core 1 | fixed | [omitted-survivor-loses-deltas](omitted-survivor-loses-deltas.md) |
| third core 2 | fixed | [superseded-member-blocks-founding](superseded-member-blocks-founding.md) |
| third core 3 | fixed | [slow-egress-excludes-healthy-region](slow-egress-excludes-healthy-region.md) |
| third operator 1 | fixed | [restore-skips-later-administrator](restore-skips-later-administrator.md) |
| third operator 2 | fixed | [earlier-release-blocks-founding](earlier-release-blocks-founding.md) |
| third operator 3 | fixed | [lost-report-blocks-backups](lost-report-blocks-backups.md) |
| fourth clients 1 | fixed | [old-directory-reverts-export](old-directory-reverts-export.md) |
| fourth clients 2 | fixed | [deleted-store-recordings-stay-in-buffer](deleted-store-recordings-stay-in-buffer.md) |
| fourth clients 4 | fixed | [pinned-export-goes-stale](pinned-export-goes-stale.md) |
| fourth clients 5 | fixed | [held-out-file-has-no-checksum](held-out-file-has-no-checksum.md) |
| fourth clients 6 | fixed | [damaged-weights-replace-best-export](damaged-weights-replace-best-export.md) |
| known 1 | fixed in part | [disks-before-first-sites-fork](disks-before-first-sites-fork.md), [enrollment-missing-from-log](enrollment-missing-from-log.md), [repeated-join-forks-chain](repeated-join-forks-chain.md), [revoked-administrator-is-not-awaited](revoked-administrator-is-not-awaited.md) |
| known 2 | fixed | [disks-before-replaced-sites-fork](disks-before-replaced-sites-fork.md) |
| known 3 | fixed in part | [disks-before-a-discontinuity](disks-before-a-discontinuity.md), [discontinuity-missing-from-log](discontinuity-missing-from-log.md) |
| known 4 | fixed | [upgrade-reissues-revision-number](upgrade-reissues-revision-number.md) |
| known 5 | fixed | [forged-header-of-earlier-release](forged-header-of-earlier-release.md) |
| known 6 | fixed in part | [small-pools-have-no-slack](small-pools-have-no-slack.md) |
| known 7 | fixed in part | [memory-snapshots-skip-recovery](memory-snapshots-skip-recovery.md) |
| known 8 | fixed | [margin-after-damage](margin-after-damage.md) |
| known 9 | fixed | [rollback-drops-saved-deltas](rollback-drops-saved-deltas.md) |
| known 10 | fixed in part | [restore-loses-ended-rounds](restore-loses-ended-rounds.md) |
| known 11 | fixed in part | [trust-disk-loses-deltas](trust-disk-loses-deltas.md) |
| known 12 | open | [host-omits-saved-delta](host-omits-saved-delta.md) |
| known 13 | fixed in part | [restore-limits](restore-limits.md) |
| known 14 | open | [audit-sampling](audit-sampling.md) |
| known 15 | open | [audit-sampling](audit-sampling.md) |
| known 16 | open | [group-limits](../group-limits.md), [learning-attempts](../learning-attempts.md) |
| known 17 | fixed in part | [repeated-processor-error](repeated-processor-error.md) |
| known 18 | open | [second-challenge-after-rollback](second-challenge-after-rollback.md) |
| known 19 | fixed | [fills-undo-learning](fills-undo-learning.md) |
| known 20 | fixed in part | [small-pool-regression](small-pool-regression.md) |
| known 21 | fixed in part | [flipped-sign-or-swapped-arms](flipped-sign-or-swapped-arms.md) |
| known 22 | fixed in part | [damage-without-checksum](damage-without-checksum.md) |
| known 23 | fixed in part | [slow-episodes-in-another-unit](slow-episodes-in-another-unit.md) |
| known 24 | fixed | [held-out-after-upgrade-from-0-3](held-out-after-upgrade-from-0-3.md) |
| known 25 | fixed in part | [changed-copy-of-held-out-episode](changed-copy-of-held-out-episode.md) |
| known 26 | fixed in part | [explain-thresholds](explain-thresholds.md) |
| known 27 | fixed in part | [error-reports-miss-sites](error-reports-miss-sites.md) |
| known 28 | fixed | [ready-without-certified-key](ready-without-certified-key.md) |
| known 29 | fixed | [replay-passes-unchecked-rounds](replay-passes-unchecked-rounds.md) |
| known 30 | open | [old-format-limits](old-format-limits.md) |
| known 31 | open | [turnover](../turnover.md) |
| known 32 | open | [floor-plan-disclosure](floor-plan-disclosure.md) |
| known 33 | fixed in version 6 | [one-host-knows-audit-seeds](one-host-knows-audit-seeds.md) |
| known 34 | fixed in part | [host-drops-unused-change](host-drops-unused-change.md) |
| known 35 | fixed | [removed-disk-offers-keys](removed-disk-offers-keys.md) |
| known 36 | open | [turnover](../turnover.md), [learning-attempts](../learning-attempts.md) |
| known 37 | open | [organizations](../organizations.md) |
| known 38 | fixed in version 6 | [late-audits](../late-audits.md), [overload-excuses-withheld-answer](overload-excuses-withheld-answer.md) |
| known 39 | fixed in part | [trial-lifts-other-limits](trial-lifts-other-limits.md) |
| known 40 | fixed in part | [anonymous-connections-stall-starved-node](anonymous-connections-stall-starved-node.md) |
| known 41 | fixed for `pool revoke`, reissues and administrators' rotations | [cut-off-node-misses-revocation](cut-off-node-misses-revocation.md) |
| known 42 | fixed | [outdated-recovery-plan-crashes](outdated-recovery-plan-crashes.md) |
| known 43 | open | [restart-beside-absent-node](../restart-beside-absent-node.md) |
| known 44 | open | [restart-waits-for-sites](restart-waits-for-sites.md) |
| known 45 | fixed | [adoption-after-two-restores](adoption-after-two-restores.md) |
| known 46 | fixed | [slow-founder](slow-founder.md) |
| known 47 | fixed, except while all its nodes are down | [sites-miss-new-addresses](sites-miss-new-addresses.md) |
| known 48 | fixed in part | [large-budgets](../large-budgets.md) |
| known 49 | open | [concurrent-working-copies](concurrent-working-copies.md) |
| known 50 | fixed | [damaged-extract-fails-site-replay](damaged-extract-fails-site-replay.md), [wrong-refusal-gives-offense](wrong-refusal-gives-offense.md) |
| known 51 | open | [two-regions-have-no-margin](two-regions-have-no-margin.md) |
| known 52 | fixed | [logged-record-not-rebuilt](logged-record-not-rebuilt.md) |
| known 53 | only in releases before 0.4.0 | [queued-download-times-out](queued-download-times-out.md) |
| known 54 | fixed in part | [congested-links](../congested-links.md) |
| known 55 | fixed in version 6 | [late-audits](../late-audits.md), [faulty-receivers](../faulty-receivers.md) |
| known 56 | fixed in part | [coalition-penalizes-honest-sites](coalition-penalizes-honest-sites.md) |
| known 57 | fixed in version 6 | [late-audits](../late-audits.md), [overload-excuses-withheld-answer](overload-excuses-withheld-answer.md) |
| known 58 | open | [honest-weights](../honest-weights.md), [learning-attempts](../learning-attempts.md) |
| known 59 | fixed in part | [late-audits](../late-audits.md), [unrestorable-files-time-out-audit](unrestorable-files-time-out-audit.md), [unreadable-settings-time-out-audit](unreadable-settings-time-out-audit.md) |
| known 60 | fixed in part | [wrong-monotonic-clock](wrong-monotonic-clock.md) |
| known 61 | fixed in part | [raised-retention-reports-loss](raised-retention-reports-loss.md), [replacement-of-earlier-release-reports-loss](replacement-of-earlier-release-reports-loss.md) |
| known 62 | fixed in part | [late-audits](../late-audits.md), [large-budgets](../large-budgets.md) |
| known 63 | open | [site-cannot-recompute-revision](site-cannot-recompute-revision.md) |
| known 64 | open | [checking-node-gil](../checking-node-gil.md) |
| known 65 | open | [standby-takeover](../standby-takeover.md) |
| known 66 | fixed in part | [closing-at-full-size](../closing-at-full-size.md) |
| known 67 | open | [eased-tests](eased-tests.md), [learning-attempts](../learning-attempts.md) |
| known 68 | open | [kubernetes](../kubernetes.md) |
| known 69 | fixed: `tests/test_known_issues.py` |  |
| known 70 | fixed | [old-node-copy-gets-no-chain](old-node-copy-gets-no-chain.md) |
| known 71 | open; four more races of tests are fixed | [intermittent-tests](intermittent-tests.md), [changed-tests-0.6.0](../changed-tests-0.6.0.md) |
| known 72 | open | [nondeterministic-tests](nondeterministic-tests.md) |
| known 73 | fixed in part | [witness-enrollments](../witness-enrollments.md) |
| known 74 | open | [promise-check](../promise-check.md) |
| known 75 | fixed in part | [changed-tests-0.6.0](../changed-tests-0.6.0.md) |
| known 76 | open | [case-scripts](../case-scripts.md) |
| known 77 | fixed: each run lists its skips | [changed-tests-0.6.0](../changed-tests-0.6.0.md) |
| fourth clients 3 | fixed in part | [unlisted-reader-reads-reports](unlisted-reader-reads-reports.md) |
| fourth operator 4 | fixed | [later-backup-keeps-lost-report](later-backup-keeps-lost-report.md) |
| A lead, or a find in or during a fix | fixed | [restored-disks-serve-abandoned-record](restored-disks-serve-abandoned-record.md) |
| A lead, or a find in or during a fix | fixed | [key-sets-in-a-recovery](key-sets-in-a-recovery.md) |
| A lead, or a find in or during a fix | fixed | [abandoned-best-revision-crashes-recovery](abandoned-best-revision-crashes-recovery.md) |
| A lead, or a find in or during a fix | fixed | [restore-leaves-two-originals](restore-leaves-two-originals.md) |
| A lead, or a find in or during a fix | fixed | [repeated-restore-advises-override](repeated-restore-advises-override.md) |
| A lead, or a find in or during a fix | fixed | [second-administrators-copy-names-no-remedy](second-administrators-copy-names-no-remedy.md) |
| A lead, or a find in or during a fix | fixed | [abandoned-rotation-locks-site-out](abandoned-rotation-locks-site-out.md) |
| A lead, or a find in or during a fix | fixed | [backup-skips-retained-rounds](backup-skips-retained-rounds.md) |
| A lead, or a find in or during a fix | fixed | [clock-column-changes-sides](clock-column-changes-sides.md) |
| A lead, or a find in or during a fix | fixed | [clock-column-stops-upgraded-site](clock-column-stops-upgraded-site.md) |
| A lead, or a find in or during a fix | fixed | [coarse-time-column](coarse-time-column.md) |
| A lead, or a find in or during a fix | fixed | [false-stall-reports](false-stall-reports.md) |
| A lead, or a find in or during a fix | fixed | [first-episode-decides-clocks](first-episode-decides-clocks.md) |
| A lead, or a find in or during a fix | fixed | [glob-matches-parent-directory](glob-matches-parent-directory.md) |
| A lead, or a find in or during a fix | fixed | [growth-drops-best-weights](growth-drops-best-weights.md) |
| A lead, or a find in or during a fix | fixed | [held-out-link-names-nothing](held-out-link-names-nothing.md) |
| A lead, or a find in or during a fix | fixed | [invented-frame-rate](invented-frame-rate.md) |
| A lead, or a find in or during a fix | fixed | [join-without-log-answers-recovery](join-without-log-answers-recovery.md) |
| A lead, or a find in or during a fix | fixed in part | [late-key-set-replaces-data-key](late-key-set-replaces-data-key.md) |
| A lead, or a find in or during a fix | fixed | [letter-t-read-as-time](letter-t-read-as-time.md) |
| A lead, or a find in or during a fix | fixed | [link-in-held-out-directory](link-in-held-out-directory.md) |
| A lead, or a find in or during a fix | fixed | [other-logs-change-stored-sides](other-logs-change-stored-sides.md) |
| A lead, or a find in or during a fix | fixed | [read-only-administrator-hides-log](read-only-administrator-hides-log.md) |
| A lead, or a find in or during a fix | fixed | [replacement-in-recovery-keeps-key](replacement-in-recovery-keeps-key.md) |
| A lead, or a find in or during a fix | fixed | [trial-restore-deletes-archive](trial-restore-deletes-archive.md) |
| A lead, or a find in or during a fix | fixed | [uncertified-node-adopts-late-key-set](uncertified-node-adopts-late-key-set.md) |
| A lead, or a find in or during a fix | fixed | [upgrade-check-passes-old-nodes](upgrade-check-passes-old-nodes.md) |
| A lead, or a find in or during a fix | fixed | [wrong-archive-discards-share](wrong-archive-discards-share.md) |
| A lead, or a find in or during a fix | fixed | [awaited-administrator-advice](awaited-administrator-advice.md) |
| A lead, or a find in or during a fix | fixed | [bypass-outlasts-distance](bypass-outlasts-distance.md) |
| A lead, or a find in or during a fix | fixed | [closed-poll-logs-a-traceback](closed-poll-logs-a-traceback.md) |
| A lead, or a find in or during a fix | fixed | [compacted-snapshot-blocks-dashboard](compacted-snapshot-blocks-dashboard.md) |
| A lead, or a find in or during a fix | fixed | [election-counted-twice](election-counted-twice.md) |
| A lead, or a find in or during a fix | fixed | [enable-switch-ends-episode](enable-switch-ends-episode.md) |
| A lead, or a find in or during a fix | fixed | [fixture-enrollment-never-stored](fixture-enrollment-never-stored.md) |
| A lead, or a find in or during a fix | fixed | [flipped-bit-discards-round](flipped-bit-discards-round.md) |
| A lead, or a find in or during a fix | fixed | [founding-server-keeps-connection](founding-server-keeps-connection.md) |
| A lead, or a find in or during a fix | fixed | [full-disk-blocks-recovery-step](full-disk-blocks-recovery-step.md) |
| A lead, or a find in or during a fix | fixed | [trained-copy-original-scored](trained-copy-original-scored.md) |
| A lead, or a find in or during a fix | fixed | [copied-site-resets-scan-time](copied-site-resets-scan-time.md) |
| A lead, or a find in or during a fix | fixed | [repeated-join-keeps-stale-weights](repeated-join-keeps-stale-weights.md) |
| A lead, or a find in or during a fix | fixed | [slower-sensor-stamps-refused](slower-sensor-stamps-refused.md) |
| A lead, or a find in or during a fix | fixed | [near-copies-take-site-below-minimum](near-copies-take-site-below-minimum.md) |
| A lead, or a find in or during a fix | fixed | [one-step-sample-fails-to-score](one-step-sample-fails-to-score.md) |
| A lead, or a find in or during a fix | fixed | [reconcile-locks-root-key](reconcile-locks-root-key.md) |
| A lead, or a find in or during a fix | fixed | [slow-disks-exclude-region](slow-disks-exclude-region.md) |
| A lead, or a find in or during a fix | fixed | [status-exits-before-its-witness](status-exits-before-its-witness.md) |
| A lead, or a find in or during a fix | fixed | [stream-reset-stalls-bare-majority](stream-reset-stalls-bare-majority.md) |
| A lead, or a find in or during a fix | fixed | [survivor-keeps-stale-index](survivor-keeps-stale-index.md) |
| A lead, or a find in or during a fix | fixed | [torch-check-breaks-graph-capture](torch-check-breaks-graph-capture.md) |
| A lead, or a find in or during a fix | fixed | [torch-module-accepts-wrong-actions](torch-module-accepts-wrong-actions.md) |
| A lead, or a find in or during a fix | fixed | [tuned-export-stays-old](tuned-export-stays-old.md) |
| A lead, or a find in or during a fix | fixed | [whole-sums-skip-lost-sites](whole-sums-skip-lost-sites.md) |
| A lead, or a find in or during a fix | fixed | [missing-stall-notices](missing-stall-notices.md) |
| A lead, or a find in or during a fix | fixed | [links-of-previous-node-set](links-of-previous-node-set.md) |
| A lead, or a find in or during a fix | fixed | [repeated-plan-names-partner](repeated-plan-names-partner.md) |
| A lead, or a find in or during a fix | fixed | [corrupt-reference-blocks-round](corrupt-reference-blocks-round.md) |
| A lead, or a find in or during a fix | fixed | [gaps-in-round-copies](gaps-in-round-copies.md) |
| A lead, or a find in or during a fix | fixed | [declining-replica-fills-disk](declining-replica-fills-disk.md) |
| A lead, or a find in or during a fix | fixed | [interrupted-return-loses-deltas](interrupted-return-loses-deltas.md) |
| A lead, or a find in or during a fix | fixed | [returned-round-blocks-export](returned-round-blocks-export.md) |
| A lead, or a find in or during a fix | fixed | [wrong-archive-loses-weights](wrong-archive-loses-weights.md) |
| A lead, or a find in or during a fix | fixed | [lost-archive-is-undercounted](lost-archive-is-undercounted.md) |
| A lead, or a find in or during a fix | fixed | [removal-without-room](removal-without-room.md) |
| A lead, or a find in or during a fix | fixed | [growth-stalls-without-certificates](growth-stalls-without-certificates.md) |
| A lead, or a find in or during a fix | fixed | [removed-node-indexes-past-node-set](removed-node-indexes-past-node-set.md) |
| A lead, or a find in or during a fix | fixed | [cutoff-refuses-honest-node](cutoff-refuses-honest-node.md) |
| A lead, or a find in or during a fix | fixed | [unbounded-recovery-headers](unbounded-recovery-headers.md) |
| A lead, or a find in or during a fix | fixed | [dry-run-passes-without-root-key](dry-run-passes-without-root-key.md) |
| A lead, or a find in or during a fix | fixed | [interrupted-restore-leaves-two-originals](interrupted-restore-leaves-two-originals.md) |
| A lead, or a find in or during a fix | fixed in part | [restore-keeps-lost-certificates](restore-keeps-lost-certificates.md) |
| A lead, or a find in or during a fix | fixed | [unrecorded-access-changes](unrecorded-access-changes.md) |
| A lead, or a find in or during a fix | fixed | [unverified-proofs-fail-honest-audit](unverified-proofs-fail-honest-audit.md) |
| A lead, or a find in or during a fix | fixed | [wrong-node-ends-late-audit](wrong-node-ends-late-audit.md) |
| fourth core 2 | fixed | [lone-shard-blocks-backup](lone-shard-blocks-backup.md) |
| A lead, or a find in or during a fix | fixed | [unresolvable-path-counts-as-absence](unresolvable-path-counts-as-absence.md) |
| A lead, or a find in or during a fix | fixed in part | [unproven-node-named-as-wrong](unproven-node-named-as-wrong.md) |
| A lead, or a find in or during a fix | fixed | [refused-round-ends-copies](refused-round-ends-copies.md) |
| A lead, or a find in or during a fix | fixed | [override-reuses-epoch](override-reuses-epoch.md) |
| A lead, or a find in or during a fix | fixed in part | [superseded-survivor-loses-deltas](superseded-survivor-loses-deltas.md) |
| A lead, or a find in or during a fix | fixed in part | [other-task-resembles-flipped-sign](other-task-resembles-flipped-sign.md) |
| A lead, or a find in or during a fix | open | [public-episodes-stall-small-pool](public-episodes-stall-small-pool.md) |
| A lead, or a find in or during a fix | fixed | [late-audit-keeps-offense](late-audit-keeps-offense.md) |
| A lead, or a find in or during a fix | fixed | [A later auditor's backup](unlisted-reader-reads-reports.md) |
| A lead, or a find in or during a fix | fixed | [promise-outlives-its-era](promise-outlives-its-era.md) |
| A lead, or a find in or during a fix | fixed | [unstored-appointment-outranks-final-log](unstored-appointment-outranks-final-log.md) |
| A lead, or a find in or during a fix | fixed | [recovered-enrollment-counts-as-stored](recovered-enrollment-counts-as-stored.md) |
| A lead, or a find in or during a fix | fixed | [later-root-and-trial-key-set](later-root-and-trial-key-set.md) |
| A lead, or a find in or during a fix | fixed | [interrupted-join-blocks-recovery](interrupted-join-blocks-recovery.md) |
| A lead, or a find in or during a fix | fixed | [shed-connections-time-out-audits](shed-connections-time-out-audits.md) |
| fourth core 4 | open | [restore-loses-newest-round](restore-loses-newest-round.md) |
| fourth operator 1 | open | [restore-loses-newest-round](restore-loses-newest-round.md) |
| A lead, or a find in or during a fix | open | [clock-step-holds-requests](clock-step-holds-requests.md) |
| A lead, or a find in or during a fix | open | [lost-round-stalls-sites](lost-round-stalls-sites.md) |
