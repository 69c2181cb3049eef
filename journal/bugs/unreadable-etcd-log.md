# An unreadable or damaged old log cost the node

**IDs:** dependencies 1 (the etcd log), and a lead of the storage report. **Found by:** a model reading the dependencies, and one testing the stored data.

**How it showed.** `EIO` in a log segment made the node exit. Damage in `previous/` made the intact current log count as lost.

**Cause.** Only changed bytes counted as damage. And nothing recorded whether the current log had caught up with the previous one.

**Fix.** `EIO`, `EBADMSG` and `EUCLEAN` count as damage. A new log records the rank of the one that it succeeds, and suffices once it has reached it.

**Test.** `tests/node/cluster/test_damaged_metadata.py`: `test_an_unreadable_log_counts_as_a_lost_disk`, `test_a_damaged_previous_log_matters_only_until_the_current_one_has_caught_up`

**Cost.** None.
