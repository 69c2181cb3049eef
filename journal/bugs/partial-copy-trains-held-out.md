# A partial copy of a held-out episode was trained on

**IDs:** site 13. **Found by:** a model testing the site.

**How it showed.** A copy that was indexed while it was written became a training episode.

**Cause.** An unreadable episode got its id as its content key.

**Fix.** It is on neither side, and no key is stored, until a rescan can read it.

**Test.** `tests/logs/test_site_logs.py::test_copy_that_is_unreadable_while_it_is_indexed_is_not_trained_on`

**Cost.** Such an episode waits for the next rescan.
