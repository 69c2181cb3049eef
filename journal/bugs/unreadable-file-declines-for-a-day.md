# A file that was unreadable at one scan cost a day of rounds

**IDs:** clients-f 4. **Found by:** a model testing the clients and connectors.

**How it showed.** A file was being overwritten during a scan, and the other logs were below `min_transition_count`. Every round was then declined, with the advice to lower that limit.

**Cause.** Logs that were too small were indexed again only for episodes without a held-out side, not for files that were unreadable, absent or cut short.

**Fix.** Each round that is declined for the logs' size discards the index. Its message first names an unreadable or missing file.

**Test.** `tests/logs/test_rescanned_logs.py::test_logs_below_the_minimum_are_indexed_again_for_the_next_round`

**Cost.** A site whose logs are too small scans them in each round, through the index cache.
