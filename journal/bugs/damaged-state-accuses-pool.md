# One flipped bit made a site accuse the pool

**IDs:** site 4. **Found by:** a model testing the site.

**How it showed.** The site saved `fork` or `reissued_round` evidence, or its replay failed.

**Cause.** Stored messages were taken as signed without a check.

**Fix.** `read_state` and `read_history` verify the signatures, the presence of the keys, and the unsigned round numbers. A checksum of the whole file was rejected: 0.3.0 would carry a stale one along after a downgrade. A damaged trace would have failed an audit, so the trace and the seeds have checksums, and the site names the file and does not answer. It [now restores the file](damaged-trace-suspends-site.md).

**Test.** `tests/site/test_local_faults.py::test_no_flipped_bit_changes_a_signed_message_that_the_site_loads`, `tests/site/test_local_faults.py::test_damage_to_any_file_fails_no_audit_and_accuses_no_pool`

**Cost.** Up to 1,000 signature checks a round. The trace is hashed after training, and again if the answers come from disk. The commitment times and the transition count [got checksums later](changed-digit-lifts-limit.md).
