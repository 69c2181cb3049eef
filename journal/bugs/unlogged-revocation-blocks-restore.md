# After an interrupted `rotate-node-key`, a restored pool refused every site's log

**Found by:** a second model testing the operator's tools of 0.5.0 (`second operator 1`).

**How it showed.** The command had stored its chain but not sent it. After a later restore, the running sites counted as missing, and `--abandon-sites` gave up final revisions. The same followed if `replace-node` had revoked the second region's only key.

**Cause.** The restore continued a key set that had revoked the signers of the sites' newest log head. Only keys that a recovery itself replaces verified such a head.

**Fix.** The keys that the last key set revoked count too, unless the administrator's log has an entry of that key set. That entry shows that the revocation took effect, and so that valid keys have signed a later head.

**Test.** `tests/administration/test_outdated_root_key.py::test_restore_accepts_the_logs_of_keys_that_an_unsent_rotation_revoked`, and the next test there for the limit

**Cost.** If the last key change revoked a stolen key, and the restore has an `admin/` from before it, that key can sign a log during this recovery.
