# A changed digit in `state.json` lifted a disclosure limit

**IDs:** the rest of site 4. **Found by:** a model that checked the records of [the first fix](damaged-state-accuses-pool.md).

**How it showed.** With one digit of a commitment time changed, a site that had reached `max_submissions_per_day` sent another delta. A changed `transition_count` of a pending delta was accepted too.

**Cause.** No signature covers these fields.

**Fix.** The new field `checksums` covers them and `node_commitment_time_ms`. A mismatch is damage: the site uses the pending round's copy, and otherwise stops and names the file.
Release 0.3.0 keeps unknown fields, so a downgraded site carries the checksums along. It changes the times only when it commits, so checksums of an earlier round are ignored. It also removes `pending`, so the count has a checksum of its own.
On the real programs, a site alternated between 0.3.0 and this release over 7 rounds, twice during an audit, and every delta was accepted.

**Found while testing the copy.** If reading `state.json` failed with `EIO` during an audit, the site exited although it had an intact copy. It now uses the copy.

**Tests.** `tests/site/test_state_checksum.py`, and `tests/site/test_limits.py::test_changed_digit_of_a_commitment_time_permits_no_further_delta`.

**Cost.** About 200 bytes. Between rounds there is no copy, so such damage stops the site. A file of 0.1.0 to 0.3.0 is unchecked until this release first writes it.
