# A wrong `archive_url` deleted an absent site's share

**Found by:** a model testing the fixes of 0.6.0.

**How it showed.** A pool of 0.5.0 had evicted an absent site's reference delta. The upgraded node started with another, empty archive. Its first round
omitted the site, with no notice, and so deleted its share, although the pool's archive had the payload.

**Cause.** The fills took the answer of any archive for a proof of absence. Only the API and maintenance compared its markers first.

**Fix.** The fills compare them too. The round waits with a notice, and `reference_unreadable` names the missing marker.

**Test.** `tests/node/test_fills.py::test_reference_that_a_wrong_archive_lacks_is_not_omitted`

**Cost.** If the archive is lost for good, such a round waits until the operator has created that marker in the new one.
