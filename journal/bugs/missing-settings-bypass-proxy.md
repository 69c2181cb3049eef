# Without `site.toml`, a site bypassed its proxy

**ID:** `site 6` of 0.5.0. **Found by:** a model testing a site.

**How it showed.** After the file was deleted, a site whose proxy has credentials uploaded directly and without its caps. It also lost `fixed_frame`, `export_path` and its other undeclared keys. Its commands bypassed any proxy.

**Cause.** The manifest had only the declared keys, and `network` only without credentials. Defaults replaced the rest.

**Fix.** A running daemon keeps the last valid content. For a new process, the manifest's `other_settings` has every other key, with the proxy URL less its credentials, so the proxy refuses the site and nothing goes around it.
A manifest of 0.5.0 that lacks `network` gives an error. Storing the password lost: `site.toml` can be a link to a secret, which must not be copied to the site's volume.

**Tests.** `tests/site/test_settings_monitor.py`

**Cost.** One optional field in the manifest.
