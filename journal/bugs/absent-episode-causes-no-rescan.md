# Renumbered files caused no rescan

**Found by:** a model testing the clients.

**How it showed.** After `episode_N.hdf5` became `episode_10N.hdf5`, a site kept submitting from its buffer. At head 5, its score and its tuned export were of revision 1.

**Cause.** Only an episode with other content counted as changed. An absent one raised its read error first, and background jobs only log that.

**Fix.** An episode whose files have changed and that is now unreadable causes a rescan. A system error, such as a writer's lock, does not: that rescan would leave the whole file out until the periodic one. The case now exports revision 5.

**Tests.** In `tests/logs/test_changed_logs.py`, `test_absent_episode_causes_a_rescan` and `test_lock_of_a_writer_causes_no_rescan`.

**Cost.** Deleting a recording causes one rescan, after which the buffer is filled again.
