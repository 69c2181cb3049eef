# The bug reports' scripts, run again

The reports on 0.3.0 came with scripts, which are not in this repository. A script exits with 1 if its bug shows, 0 if it does not, and 2 if its setup fails.
153 of them ran once on 1c11965, each in its own network namespace, at load averages of up to 200 on 32 virtual CPUs. The reruns and the copies ran on 0c052ed. No run showed a regression.

| Scripts | Result |
|---|---|
| 127 | Exit 0 in the first run |
| 8 | Exit 0 in a rerun, unchanged |
| 16 | A fix makes the setup impossible. A [copy](#copies) exits 0, and 1 on 0.3.0. |
| 2 | Exit 1: the open bugs cluster 4 and cluster 9 |

One pass proves little where the bug needs a race: guards 5 and 9, node-changes 5 and 10, storage 7, site 5 and pilot 9 can exit 0 on 0.3.0 too.
One more, `reconcile_never_finishes.py` of scale 2, ran only on 0c052ed and exited 0. The counts exclude it, the campaigns, the dashboard's manual steps, dependencies 5 and 6, and the variants that a script's options select.

## The last run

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

## Runs that did not exit 0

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

## Copies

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

## Second reading

A model that did not write the copies compared each with its original, and found no final check changed. Two were weaker: cluster 5 ran no round and accepted a shorter chain,
and configurations 1 audited only the first weights. The copy of scale 4 would also pass for a wrong archive path, and that of guards 9 has longer setup timeouts, so only its original's rerun counts.

Another model, which wrote neither, read the two second versions without running them, and found both as strict as their originals.

- **Configurations 1:** the sites, the four rounds and the final check are unchanged, and the original already accepts a refusal by `pool init`. The quorum of 2 hides no audit: each of the three sites needs a verdict in each round,
  and a failed audit takes precedence over `validation_limit`. It does not test an existing pool that has `motion` without `whitening`.
- **Cluster 5:** the faults and their order are the same, and node 2 stays down. The final check is stricter, because a shorter chain fails too. The sites that hold the lost rounds start only after both `resume` and `reconcile` have failed,
  so a pool that continued without them would fork and fail the check.
