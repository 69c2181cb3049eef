# Credentials for `PREFIX/*` could not read `s3://BUCKET/PREFIX`

**Found by:** a model testing the dependencies (dependencies 3 of 0.5.0).

**How it showed.** `data inspect` ended with a 403 for `HEAD` of the key `north`.

**Cause.** Only a 404 made the path a directory.

**Fix.** After any failure of one object's `HEAD`, the listing decides whether the path is a directory, an object or absent.

**Test.** `tests/logs/test_store_logs.py::test_policy_for_the_keys_below_the_prefix_suffices`

**Cost.** Up to three listings for each forbidden `HEAD`.
