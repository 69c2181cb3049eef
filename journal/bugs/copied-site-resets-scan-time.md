# Copying a site of 0.3.0 hid its renumbered episodes

**Found by:** a model reviewing the fix for [held-out episodes after an upgrade](held-out-after-upgrade-from-0-3.md).

**How it showed.** After `cp -r` of the site's directory, a renumbered copy of a held-out episode was trained on without the assumption.

**Cause.** The check took the modification time of the file of the sides for that of the last scan. A copy resets it, and so did storing the keys of `held_out`.

**Fix.** The end of the site's last round, from its history, bounds that time, and each write keeps it. A renumbering between the last scan and that round of a copied site is still missed.

**Test.** `tests/logs/test_reencoded_copies.py::test_renumbered_copy_is_not_trained_on_after_the_site_directory_was_copied`

**Cost.** None.
