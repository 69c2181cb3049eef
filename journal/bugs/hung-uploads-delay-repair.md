# Uploads that the archive never answered delayed repair

**ID:** core-e 1. **Found by:** a model testing the core.

**How it showed.** An S3 endpoint answered listings but no PUT. A node with an empty disk repaired one round every 122 s.

**Cause.** One loop repaired each round and then awaited its uploads, so each unarchived round cost the request's timeout. A backoff would not cover an archive that is slow but works.

**Fix.** The deletions, uploads and evictions of a round run as a task, one at a time. The loop waits 1 s for it, and then continues with the other rounds, whose transfers stay pending. A task that ends later has acted on an earlier listing, so its round is checked again, which also restores weights that a revert has begun to need.

The reads that a check needs also run as tasks: an evicted report, weights for a revert, and an object that has failed a read. One of each kind runs at a time, and the loop waits 1 s for it. A later check of the round takes the result. Until then the round's previous result stands, so an unchecked round stays unchecked, and its blobs in use are repaired without the report.

**Failed fix.** At first each check of an expired round started its deletions again. A model testing that found that with listings of 1.2 s, each such task outlasted the wait and caused another check: the rounds stayed pending, and the nodes listed the archive without end. A node now repeats a round's deletions only if the check's listing shows an expired submission.

The first version of the background reads skipped a round while any read of its kind ran, also after its own had ended. A model testing that found it in the code: if every report took over 1 s, the results stayed in memory, and their rounds unchecked, until the last report had been read. A round now waits only for its own read, or for its turn to start it. `::test_ended_read_of_a_report_is_used_while_the_next_read_runs` shows that; it was not run on real nodes.

**Test.** `tests/storage/blobs/test_archive_faults.py::test_blocked_uploads_delay_no_repair` and `::test_weights_that_a_slow_transfer_evicts_return_for_a_revert`, and `::test_deletions_that_outlast_the_wait_for_a_transfer_are_not_repeated`. For the reads, `::test_blocked_read_of_evicted_weights_delays_no_repair` and `::test_blocked_read_of_a_report_or_a_suspect_object_delays_no_repair`.

**Cost.** During a long transfer the pending rounds are listed repeatedly, also in the archive, and the next transfer can start a second or more after the last has ended. The same gap follows each read that takes over 1 s. A check still waits for its listing of the archive.
