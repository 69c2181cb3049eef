# Unreadable settings cost a site its pending audit (open in part)

**Found by:** a model that extended [the sweep over a site's directory](unnamed-damaged-site-files.md).

**How it showed.** A site that restarted during its audit with a damaged `site.toml`, `.coframe-limits.json` or `.coframe-quorum.json` stopped, and got an `audit_timeout`.

**Cause.** `site run` loaded all three files before anything else.

**Fix.** The two pinned files [are restored](damaged-limit-is-obeyed.md). If `site.toml` is invalid, damaged, empty or missing, and the pool has saved the pending delta, the site answers its audit with the limits and the network settings of its last start.
It then stops and names the file, or continues with the defaults if the file is empty or missing.

**Still open.** The site stops without an answer and names the file if:

- The copy is damaged too, or does not exist yet, as at the first start after an upgrade.
- `proxy` has credentials. They are not copied, for the same reason as [the private key](unrestorable-files-time-out-audit.md), and the site does not bypass its proxy.

In format version 6 that costs only the delta: once the file is corrected, [a late audit](../late-audits.md) removes the offense.

**Test.** `tests/site/test_directory_sweep.py`, and `tests/site/test_settings_copy.py`, with a strict expected failure for each open case.
An extended run of the sweep, with 280 more cases of single bits, truncation and zeroed blocks at an unchanged modification time, missed an audit only for `credentials.json`.

**Cost.** If one edit both tightens a limit and makes the file invalid, the pending audit is answered under the previous limits. During an outage, such a site logs the error at once, but retries for 60 s before it exits.
