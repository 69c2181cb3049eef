# One key ended the listing of a store

**Found by:** a model testing the dependencies (dependencies 2 and public-reports 5 of 0.5.0).

**How it showed.** With `Icon\r` or `a//b` below the prefix, the site ended every round with `local_error`. The archive's listing failed in the same way.

**Cause.** obstore parses each listed key as a path, and discards the whole page if one fails.

**Fix.** After that error, `storage/s3_client.py` continues with its own `ListObjectsV2` requests. A log with such a key is unreadable, with the advice to rename it; other such keys are ignored. Resuming after the key would lose the keys before it on its page, and listing by directory would lose those in its directory. A signer of our own would need the credentials of a role, which obstore does not reveal, and botocore would be a second client. So obstore presigns the request, with the query as a part of its endpoint.

**Test.** `tests/logs/test_store_logs.py::test_keys_that_the_client_cannot_parse_cost_no_other` and `::test_archive_lists_its_objects_beside_a_key_that_the_client_cannot_parse`

**Cost.** The fallback depends on how obstore builds URLs, which these tests check against MinIO's signatures. It does not retry a request, and obtains a role's credentials for each page.
