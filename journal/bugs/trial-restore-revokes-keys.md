# After a trial restore, a key rotation revoked every production node's key

**Found by:** a model testing other reports' leads (`follow-up 3` of 0.5.0).

**How it showed.** A trial restore shared `COFRAME_ROOT_KEY` with production. The next rotation exited 0, and no site was served until `pool reconcile`.

**Cause.** The trial's `reconcile` left a later key set in the file. Every command takes such a chain for an interrupted command's, and sends it.

**Fix.** A serving pool gets no stored chain that certifies a key which none of its nodes has or offers. The command continues the pool's own key set, with a number above the trial's. Refusing was no option, since the file can be the only copy.
A trial that rotated the root in the shared file still destroyed production's root key. A trial resumes with a discontinuity, so a pool that has one now copies the file first. Production's next command refuses, and names the copy.

**Test.** `tests/administration/test_outdated_root_key.py::test_rotation_ignores_the_key_set_of_a_trial_restore`, and `test_root_rotation_of_a_trial_restore_keeps_the_original_root_key`
The copy `benchmarks/cases/restores/trial_restore_revokes_production_keys.py` adds `--no-other-disks`, without which [the silence period](../silence-period.md) refuses the discontinuity.

**Cost.** Key set numbers can have gaps. After a real discontinuity, the operator deletes the copy of each replaced root key.
