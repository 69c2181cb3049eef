# The tests that changed for 0.6.0

A model that wrote none of the product's changes traced each failure of the full suite, and restored the tests that had got weaker. No limit, workload or seed was eased.

## Failures of the full suite

| Test | Cause | Change |
|---|---|---|
| `test_lost_upgrade_is_repeated_without_the_weights_that_it_converted` | **The product:** a site [waited twice](bugs/gaps-in-round-copies.md) for a copy that nobody had, so `pool reconcile` gave up. | None |
| `test_single_node_rebuilds_the_roster_that_the_open_round_wrote` | It read the status before the recovery had installed the log, which rebuilds the roster. With a delay of 3 s before that step, it failed. | It waits until the pool awaits the sites, and passes with that delay. |
| `test_suspension_in_the_newest_round_is_recovered` | It waits for a final entry, and a sole site that is suspended before its appointment never becomes a witness. We inferred this from the site's log, which lacked the second upload that follows an appointment. | It waits for the appointment before the round. |
| `test_commands_work_after_each_of_two_restores_that_lost_a_roster_and_a_configuration` | A restored pool now [withholds its record](bugs/restored-disks-serve-abandoned-record.md) from sites until it resumes. The test's site retried for ever. | It requires that refusal, and gives the site the record that the administrator reads. |
| `test_a_lost_delta_and_a_lost_report_do_not_block_a_removal`, `test_wrong_archive_counts_no_evicted_blob_as_lost` | The site returned the delta, in a race with the assertion. | The site keeps no rounds. |
| `test_a_founder_whose_foundings_others_keep_ending_gets_the_long_timeout` | Its mock never ran the coroutine that now calls `complete_founding`. | The mock awaits it. |
| `test_each_metadata_key_is_logged_or_declared_disposable` | The barriers' keys were not declared. | They are disposable, since only a running request compares them. |
| `test_table_lists_every_signed_endpoint` | The table lacked the barrier's endpoint. | It is listed, and so tested with each role. |
| `test_one_damaged_file_changes_no_signed_message` | It did not know `seen-changes.json`. | The long form also damages that file. |
| `test_forced_election_replaces_a_healthy_leader_unless_its_term_is_old` | The chosen follower could lack the last write, and then gets no vote. Behind a link of 300 ms it lost three elections of three. | It first reads through that follower, which then won all three. |
| `test_maintenance_status` | The documented vector lacked two new fields. | It has them, and the test also reads the earlier vector. |
| `test_printed_commands_lead_from_a_new_pool_to_its_restore` | **The product:** `pool restore` printed a second command, for trials only, in the form of the one to run. | None |
| `test_site_anonymity.py`, in version 5 | A directory that 0.5.0 has used [must now be claimed](bugs/enrollment-missing-from-log.md#directories-of-earlier-releases), as step 1 of the changelog's upgrade says. | It runs that step, `pool reconcile --no-other-copies`. |
| `test_previous_address_cancels_a_move_if_the_pool_has_a_quorum` | It read the target as a call's last argument, and `is_forced` now follows it. | It reads the fourth. |
| `test_damage_to_any_file_fails_no_audit_and_accuses_no_pool` | It ended the round at the first request for the outcome. A damaged `epoch.json` starts the search for lost blobs, which now sends that request too, before the audit. | It ignores the search's request. The search still runs, and the audit must still pass. |

`test_overview_shows_lost_blobs_and_a_full_disk` had not failed, but its sites could return the deltas too, and now keep none.

`test_growth_from_three_to_five_nodes_shows_no_error` failed once, at a load of about 200 on 32 cores: one page showed node 2 as unreachable. It passed in the next full run, and is unchanged.
That page still had a margin of 1, so we infer that the growth had ended, and that the starved node missed its health checks. This was not reproduced.

## Restored tests

| What was lost | Now |
|---|---|
| Five real nodes, of which two are lost and a third has a silent supervisor | `test_faulty_links.py` requires 50 writes without a retry, the same term, and that node's vote. No leader pauses any more, so the old test's log lines do not exist. |
| `cut_link_then_crash.py` killed a follower, since the leadership leaves the cut link. | It kills the leader's region, and repairs the link if both its ends survive. It exits 1 on 0.5.0, and now a round ends 3 s after the crash. `test_faulty_links.py` has the same case. |
| Live rounds of version 5 in `test_site_anonymity.py` | Each test runs in versions 5 and 6. |
| A recovering pool's refusal of a log that one region has signed | `test_recovering_pool_refuses_an_uploaded_log_that_one_region_has_signed` |
| The list of a local run's skips | Each run ends with their reasons. |

Without the check of the uploaded log's signatures, and without that of a version 2 acceptance, the new tests of each fail. The two new tests of etcd had no such check.

The [eight points](changed-tests-0.5.0.md#still-weaker) of 0.5.0:

| Point | Now |
|---|---|
| The daemon's report matched within 3% | It also equals a score that the test computes from the site's directory, except for the ratio on a random training sample. |
| Actions between bursts, within 1 frame | Within 0.5 of the true action plus the half period that no log time shows. The signed errors are 0.60 to 0.81. |
| A restart beside an absent node; one node in `test_disks_from_before_a_restore...` | The limit of 15 s was already back. The second test runs one and three nodes. |
| `pool reconcile` on a disk from before the upgrade | The test already reads the head without a wait. |
| A forged proof of a version 2 round | `tests/site/test_version_2_proofs.py`, with four forgeries |
| A cancelled revert omits the shares | Unchanged: the comparison is exact, and the format starts the shares again. |
| Rounds that 0.2.0 had expired | **Open.** The test needed running nodes of 0.2.0. `test_raised_retention.py` has the stored case as an expected failure. |
| The killed upload waits for its mirror | **Open.** The mirror is asynchronous, so no bound holds for one that lags. |

## The last fixes' changes to existing tests

Each was read by a model that wrote none of them. Changes that only add a case or an assertion, or follow a signature, are not listed.

| Test | Change | As strict? |
|---|---|---|
| `test_signed_endpoint`, `test_route_access.py` | A revoked site may use `lost-blobs`. | Yes. That is [the fix](bugs/revoked-site-cannot-return-deltas.md), and `test_revoked_and_replaced_keys_return_only_their_own_deltas` bounds it. |
| `test_only_the_used_directory_of_an_earlier_release_becomes_the_original` | Two tests replace it, and a directory of 0.5.0 is no original. | Stricter |
| `test_restore_before_an_unstored_appointment_resumes_once_every_member_has_answered` | It was an expected failure. | Stricter: it also requires the wait for the last site, and no discontinuity. |
| The expected failures of `test_raised_retention.py` and `test_ledger_catalog.py` | `test_unrecorded_retention.py` replaces them. | Yes for the status, which now comes from real nodes of 0.2.0 and 0.3.0. It has one node, so no replacement runs, and it does not require an expired round, [which no record gives](bugs/raised-retention-reports-loss.md#without-any-record). |
| `test_oldest_rounds_are_removed` | A site that was offline keeps its rounds. | Yes. `test_no_round_is_removed_for_its_age_during_the_search` has the removal by age. |
| `test_retention_that_starts_at_a_lost_report_blocks_no_restore_or_backup` | The site keeps no rounds, since it would now return the report. | Yes: the report stays lost, as before. |
| `upgraded_pool.py`, `test_replicated_upgrade.py` | They claim the directory of 0.5.0. | Yes. The second runs the documented command. |
| `test_wrong_url_or_variable_names_the_cause` | A missing bucket "does not exist", and is no outage. | Yes. That is [the fix](bugs/deleted-store-recordings-stay-in-buffer.md), and a new test requires that 403, 503 and any other 404 remove nothing. |
| `test_restore_retires_the_lost_disks_only_for_its_output` | It became an expected failure. | Its assertions are unchanged. [The fix was withdrawn](bugs/restore-keeps-lost-certificates.md), and the README lists the issue. |

## The upgrade from 0.5.0

The archive `v5` covered one node, one backup and a bundle of one round. These tests now also use the real 0.5.0, and found no further bug:

- Three nodes in three regions run a round with daemons of 0.5.0. `pool upgrade` is then killed at ascending durable steps until it completes, each time with all nodes. The pool continues with region keys, replays, and is restored from the backup of 0.5.0.
- One node and its site are killed at every 16th durable step of their upgrade.
- A restore across the upgrade, an unused pool directory, and a site's limits and held-out episodes.
- Bundles with reverts, fills and two growths, whose rules version 6 has changed.

On a fresh clone, `make demo` passed. So did `coframe demo` outside the checkout, from a wheel and from a git URL. `make test` on two cores was not run again.

## Pairs of commands

`test_command_pairs.py` has 336 cases: each ordered pair of 14 commands, and those whose second takes the root key again with an offline copy from before the first. CI runs three. A full run on 02345281, which took 40 minutes, and the 50 with a restore after 34692f42, found no bug.
Five cases failed for the test's own faults, and pass now. It did not expect that a second `add-node` asks for `--nodes`. Its site did not report its release after a restore, as a daemon does. And `restore` and `replace-node` need no root key, so it is their next step that refuses an outdated one; the test now requires that refusal, and then uses the current key.
It takes any text on the standard error for a cause, and accepts any refusal with the offline copy.

Another model read the last two repairs of tests, 3037ef84 and f76e2be0. Both keep their assertions, and the second waits for the same request of the daemon as before.

`test_site_joins_trains_rotates_its_key_and_reports` failed once. Its running daemon had completed the imitated, interrupted rotation first, so the command rightly started another. Pausing the daemon until those files exist reproduces that; a delay before the command does not.
The interrupted rotation now precedes the daemon's start, with the same assertion, and a further rotation runs beside the daemon. It passed 24 concurrent runs.
