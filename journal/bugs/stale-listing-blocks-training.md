# A stored listing kept a site with moved logs from training

**ID:** `site 1` of 0.5.0. **Found by:** a model testing the site daemon and its logs.

**How it showed.** After a directory above 5,500 recordings was renamed while the site was stopped, every round ended with "has no readable episode". Restarts and `site apply` did not help.

**Cause.** Only a rescan listed again, and a rescan needed a working source.

**Fix.** An evaluation batch without a usable episode replaces a stored or partial listing, in the commands too. So does a mismatch with the pool, and the next index after any discarded one.

**Test.** `tests/logs/test_sampled_changes.py::test_stored_listing_is_replaced_if_its_recordings_were_moved`

**Cost.** Such an error is reported only after a complete listing.
