# A repeated `site join` dropped the site's proxy and its list of readers

**ID:** none; the rest of `site 6` of 0.5.0. **Found by:** a model testing the fix of that bug.

**How it showed.** An operator had added `proxy` and `readers` to `site.toml`, lost the file, and repeated the original `site join --data ...`. The site then connected directly, and sent a delta that an unlisted auditor could read. Nothing named the change.

**Cause.** With any option, `join` wrote a new file from its options and the defaults, and committed that over the manifest. Other logs also kept the old input transform this way.

**Fix.** `join` writes the manifest's keys with its options on top, and commits no difference. Other inputs and laxer limits wait for `site apply`, like any edit.

**Test.** `tests/site/test_enrollment.py::test_repeated_join_keeps_the_settings_that_its_options_omit`

**Cost.** Deleting `site.toml` and joining again no longer resets a site's settings.
