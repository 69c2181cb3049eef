# Read events made every later backup fail

**Found by:** a model testing large and old pools (`limits 3` of 0.5.0).

**How it showed.** With about 320,000 `deltas_read` events within 4,096 log entries, `pool backup` and `pool events` failed for good with "the reply exceeds the limit".

**Cause.** A page was bounded by log indices, which reads do not advance. Both commands also held all events in memory.

**Fix.** Pages are bounded by record count and bytes, and continue after a key. Both commands write each page to a file, and `pool events` streams its JSON and CSV from there.
Fetching only new events was rejected: a key starts with a log index and a node's time, so a recovery or a slow clock inserts records before any cursor.

**Test.** `tests/node/test_log_entries.py::test_reads_within_one_log_entry_are_downloaded_in_bounded_pages`

With 3 million events on one node, the backup and `pool events --json` (572 MB) each had a peak of at most 134 MiB (`python -m benchmarks.cases.many_events 3000000`, one run). They took 138 s and 416 s on four heavily shared cores.

**Cost.** Each backup still downloads all events, and a restore holds them in memory. 0.5.0 cannot read the new `events.json`.
