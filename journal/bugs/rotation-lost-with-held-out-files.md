# An action rotation was deleted while the held-out files were unreadable

**Found by:** a model testing the clients, by reading; another reproduced it.

**How it showed.** A site had fitted a rotation. It restarted while its 12 held-out files of 120 were truncated or absent. After the next round, its export had a 1-step ratio of 2.20, where it had been below 0.7.

**Cause.** Logs without a held-out episode were taken for other logs, so the site trained without the rotation and deleted it.

**Fix.** The rotation's file lists the version keys of up to 64 training episodes. While one of them is unchanged, the site keeps and uses the rotation.

**Test.** `tests/site/test_exports.py::test_rotation_outlasts_its_held_out_episodes_but_not_its_logs`

**Cost.** Up to 1.2 KB in the file. The rotation is not checked again until an episode is held out. It is still deleted if no held-out episode is readable and either the files of all those training episodes have changed too, or release 0.3.0 wrote it.
