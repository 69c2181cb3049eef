# A site obeyed a limit that damage had changed to a valid value (open in part)

**Found by:** a model that extended [the sweep over a site's directory](unnamed-damaged-site-files.md).

**How it showed.** With one digit of `.coframe-limits.json` changed, a site declined its pending audit and did not name the file. A lower digit weakens the limit without a message.

**Cause.** `.coframe-limits.json`, `.coframe-quorum.json` and `site.toml` had no checksum. Earlier releases refuse an unknown field in the first two, and the operator edits the third.

**Fix.** `site join` and the daemon keep a checksummed copy of the first two in `.coframe-settings-copy.json`, and each load of the settings restores them from it.
The daemon also records the hash and the modification time of `site.toml`. An edit changes both, and a storage fault only the hash, so the site then stops and names the file.

**Still open.** A valid change of `site.toml` is obeyed if it comes with a new modification time, if it occurs between an edit and the next start, or if that time is in whole seconds, which two edits can share.
The files then equal those after an edit. Only a confirming command could separate the two, and every documented edit would fail without it. Damage from before the first copy is obeyed too.

**Test.** `tests/site/test_settings_copy.py`, with a strict expected failure for the open part, and the last test of `tests/site/test_directory_sweep.py`.

**Cost.** One more small file. An edit or a deletion of the two pinned files, which was never documented, is undone with a warning.
