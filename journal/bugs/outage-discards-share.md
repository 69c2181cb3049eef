# An archive outage, a hung volume or a slow read deleted an absent site's share

**Found by:** a model testing the stored data (`core 6` and `review 11` of 0.5.0).

**How it showed.** The site's fill fell from 256 to 0 in one round and stayed there, although the archive had the payload throughout.

**Cause.** References were evicted after one round, and the publication took any error or timeout for a loss. A hung node delayed the read from the archive by
40 s, and the timeout was about 5 s.

**Fix.** The next round's references stay on the nodes. Only proven absence omits a site, and each timeout of a blob doubles its next one. A read asks the
archive 1 s after a majority has no piece.

**Test.** `tests/node/test_fills.py::test_site_whose_reference_is_only_unreadable_is_not_omitted` and the last three tests of
`tests/storage/blobs/test_references.py`. The case scripts wait for the eviction of the reference, so `benchmarks/cases/references/` has copies that wait for
that of the round's other blobs.

**Cost.** One payload for each site with a share stays on the nodes. A round waits while a reference is unknown; [the redesign](../needed-blobs.md) lists when.
