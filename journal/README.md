# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. The figures here are
those of the day; [docs/](../docs) has the newest ones, each with its release.

The tag `baseline` is `f22e4566c309694657f0e90ff6faf9f5b7b710bf`: the first commit on which the whole test suite was seen
to pass. It already has native kernels, erasure coding, the striped reduction and the quantized update, so those changes'
gains are in their own entries and not in a comparison with it. `benchmarks/rounds/close_round.py --coframe` drives it with the
current workloads.

| Subject | Entries |
|---|---|
| Bugs | Every bug of [0.5.0](bugs/0.5.0.md) and of [0.3.0](bugs/README.md), with its outcome and its entry, [attempts at other combining rules](combining-attempts.md), [those of format 4](version4-combining.md), [attempts at better detection](detection-attempts.md), [the storage campaigns](storage-campaigns.md), [killed commands](killed-commands.md), [the reports' scripts, run again](case-scripts.md) |
| The causes of 0.5.0's bugs | [Witnesses as enrollments](witness-enrollments.md), [which blobs are needed](needed-blobs.md), [access during a recovery](recovery-access.md), [forked key sets](forked-key-sets.md), [crowds of sites](crowds-of-sites.md), [sampled logs that change](sampled-logs-that-change.md), [stalled rounds](stalled-rounds.md), [the sites' objections](site-objections.md), [100-round pools](long-runs.md), [attempts at the limits of learning](learning-attempts.md), [two live formats](two-live-formats.md), [the silence before a discontinuity](silence-period.md) |
| Full size | [Where the time goes](where-the-time-goes.md), [its tables](where-the-time-goes-report.md), [the same after the speed work](closing-at-full-size.md), [its tables](closing-at-full-size-report.md), [slow regions](faults-at-full-size.md), [the release](release-at-full-size.md) |
| Slow regions and the closing | [The rules on top of Raft](etcd-rules.md), [congested links](congested-links.md), [the update's download](update-download.md), [sums before the seal](sums-before-the-seal.md), [the standby's takeover](standby-takeover.md), [a checking node's GIL](checking-node-gil.md) |
| Recovery | [One log and one procedure](pool-log.md), [its quorums](witness-quorums.md), [rollbacks in the simulator](recovery-simulation.md), [what it cannot repair](recovery-limits.md), [founding a pool](pool-founding.md), [a restart beside an absent node](restart-beside-absent-node.md), [four local faults](silent-workers-and-damaged-records.md) |
| Shared control | [Organizations](organizations.md), [events, readers and approvals](accountability.md) |
| Keys | [A root key and node keys](trust-chain.md), [two regions' signatures](two-region-signatures.md), [signed administration](signed-administration.md), [a node that damages messages](faulty-receivers.md) |
| Regions | [Two verdicts for each delta](two-region-verdicts.md), [an evaluation's floor](evaluation-floor.md), [the core worker's cost](core-worker-cost.md), [the last pass over it](data-centre-cost.md), [emulating links](link-emulation.md), [one failure detector](failure-detector.md), [congestion control](congestion-control.md), [a region's loss](region-loss.md), [placement](regional-placement.md), [a delta's round trips](delta-round-trips.md), [admission](admission.md), [a review](two-region-review.md), [400 sites across three regions](headline.md) |
| Transfers | [Resuming on any node](resumable-transfers.md), [catching up through the updates](update-chain.md), [storing updates and snapshots](snapshots.md), [libraries or our own transports](library-transports.md), [`NO_PROXY`](no-proxy.md) |
| A site's inputs | [Readers that do not guess](log-assumptions.md), [the manifest](site-manifest.md), [the evaluation's sample](evaluation-sample.md) |
| Format version 5 | [The outer rate](outer-rate.md), [stale episodes](stale-episodes.md), [the reputation](reputation.md), [steady shares](steady-shares.md), [the leak that they leave](steady-shares-recovery.md), [centering](centering.md), [methods adapted to it](centering-recovery.md), [scenes as components](scene-components.md), [honest weights](honest-weights.md), [limits for a group](group-limits.md), [turnover](turnover.md), [the privacy of wide models](wide-model-privacy.md), [verifiable challenges](verifiable-challenges.md), [wide models and harm](audit-width-and-harm.md) |
| Structure | [One mechanism for each problem](one-mechanism.md), [one live format](one-live-format.md), [record files](record-files.md), [retries and maintenance](retries-and-maintenance-plan.md), [the tests on two cores](test-time.md), the tests that changed [for 0.5.0](changed-tests-0.5.0.md) and [for 0.6.0](changed-tests-0.6.0.md), [the figures of 0.3.0](figures-0.3.0.md) |
| Deployment | [A Helm chart](kubernetes.md), [etcd's versions](etcd-versions.md) |
| Prior work | [Sources on anchoring and auditing](sources.md), [what the code assumes of its dependencies](dependency-review.md) |
| Large models | [The preset, its genesis and its calibration](large-preset.md), [its memory, time and audit](large-budgets.md) |
| Model | [Integer kernels](model-kernels.md), [growing a model](model-growth.md), [exports for robots and DINOv2](robot-exports.md), [the latent's width](latent-width.md), [evaluating with AVX2](inference-speed.md), [the decoder loss](decoder-loss.md), [training on several cores](trainer-threads.md), [frame recovery](frame-recovery.md) |
| Logs | [Real logs](real-logs.md), [what a column means](log-meaning.md), [containers](log-containers.md), [lost video messages](lost-video-messages.md), [held-out episodes](held-out-episodes.md), [caches](log-caches.md), [lazy indexing](lazy-indexing.md), [object stores](object-stores.md), [a pretrained encoder](pretrained-encoder.md) |
| Learning | [Alignment](alignment.md), [naming the sites where the model fails](site-error-reports.md), [adapting it there](site-adaptation.md), [a camera adapter](camera-adapter.md), [the gates and the combining rule](combining-rule.md), [the outer step](outer-step.md), [their cost](aggregation-speed.md), [evaluation and publication](evaluation-pipeline.md), [the frame prior](frame-prior.md), [stalled pools](stalled-pools.md), [small pools and recipe changes](small-pools.md), [the gates of version 2](gates-version-2.md) and [of version 3](gates-version-3.md), [two reviews of them](gate-review.md), [the spectral filter](spectral-filter.md), [its penalties](coalition-penalties.md), [momentum, fewer bytes and the gates' cost](update-and-momentum.md), [the rounding step of large pools](upload-rounding.md) |
| Audit | [What to commit to and what to open](audit-design.md), [speed and storage](audit-speed.md), [shares](audit-shares.md), [refusal bounds](audit-bounds.md), [the trace](audit-trace.md), [version 3's bytes and speed](audit-version-3.md), [the verifier in C](audit-verifier.md), [the trace in memory](audit-memory.md), [the fixed cost of the answers](audit-answers.md), [forgers that influence the draws](audit-influence.md), [the warm-up](audit-warmup.md), [a review of version 3](audit-review.md), [every forgery's refusal rate](audit-detection.md), [wide models and the forgeries' harm](audit-width-and-harm.md) |
| Rounds | [The round protocol](round-protocol.md), [the close in two regions](two-region-publication.md), [the site's client](site-client.md), [replay and bundles](replay.md), [the time budget](time-budget.md), [the default quorum](default-quorum.md), [report proofs](report-proofs.md) |
| Access | [Who reads a delta](delta-access.md), [hiding the sites from each other](site-anonymity.md), [blind separation](blind-separation.md), [what a delta discloses](privacy-measurements.md), [recipe limits](recipe-limits.md), [the site's default limits](site-limit-defaults.md), [users' files](user-files.md), [certificates](certificates.md) |
| Upgrade | [One owner for each format](round-format.md), [mixed releases](mixed-releases.md), [the record](upgrade-record.md), [converting the weights](upgrade-conversion.md), [killing it at each step](killed-upgrade.md) |
| Blobs | [The data path](data-path.md), [the upload scheduler](upload-scheduler.md), [its order under saturation](ingest.md), [erasure coding](erasure-coding.md), [repair and the archive](repair-and-archive.md), [slow nodes in writes](slow-nodes.md) and [in rounds](slow-nodes-in-rounds.md), [one view of the peers' health](peer-health.md) |
| Metadata | [Rejoining with an old disk](rejoin.md), [tuning etcd](etcd-tuning.md), [what a delta costs it](metadata-cost.md), [restoring a backup](restore.md), [changing the node count](node-changes.md), [its votes and their exhaustive search](membership-search.md), [operators' mistakes](operator-mistakes.md) |
| Faults | [The simulator](simulation-harness.md), [fault campaigns](fault-campaigns.md), [deterministic simulation](deterministic-simulation.md), [losing three of seven nodes](node-loss.md), [the independent check](promise-check.md), [saturated disks and links](saturation.md) |
| Speed | [Whole rounds](round-benchmarks.md), [the compact delta](compact-delta.md), [1,000 small sites](small-sites.md), [uneven links](uneven-links.md), [separate machines](separate-machines.md), [a node's memory](node-memory.md), [the API workers and etcd](api-worker-cost.md) |
| Administration | [Ranking the causes of a regression](explain.md), [the dashboard](dashboard.md), [a walkthrough with the manual alone](manual-walkthrough.md), [command times](command-times.md) and [their table for 0.1.0](command-times-0.1.0.md) |
