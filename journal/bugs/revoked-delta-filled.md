# A revoked key's delta was combined again after a skipped round

**ID:** replay 4 of 0.5.0. **Found by:** a model testing the revision function and its replay.

**How it showed.** The administrator revoked a site, aborted the next round, and reissued the name with a new key. The following round combined the revoked key's delta with the full weight.

**Cause.** Only a published round dropped the shares of sites that were not on its roster, and a share had only the site's name.

**Fix, in format version 6.** A round opens without the shares of sites that are not on its roster, so its outcome does not matter. A share also stores the key under which its reference delta was committed, which covers a reissue between two openings.
A round omits a reference of another key. A site that has only rotated its own key keeps its weight if it takes part, since its new delta becomes the reference.

**Tests.** `test_site_that_was_revoked_during_an_aborted_round_has_no_fill` and `test_delta_of_a_key_that_was_reissued_between_two_rounds_is_no_fill` in `tests/administration/test_steady_shares.py`

**Cost.** About 160 bytes for each site in a report, which has the shares twice. A site that misses the round after its own key rotation loses its share.
A share that version 5 stored has no key until its site's next accepted delta.
