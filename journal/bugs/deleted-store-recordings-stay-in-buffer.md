# A running site kept training on recordings that were deleted from S3

`fourth clients 2`. **Found by:** a model testing the clients.

**How it showed.** (a) After a bucket was deleted, its transitions were in every later round. (b) While one bucket failed, so were those of recordings that were deleted from another, working bucket.

**Cause.** (a) obstore reports a listing's 404 as a generic error, so `NoSuchBucket` counted as an outage, and the rescan waited without a limit. (b) While a rescan waited, only local files were examined.

**Fix.** (a) A reply with the code `NoSuchBucket` is an answer: the source does not exist. Any other 404 of a listing, such as a proxy's, is still a failure. (b) While a rescan waits, a thread examines the buffer's recordings, one source at a time, and leaves a source at its first failed request. The clips that it finds are removed between two rounds, so no sample shrinks after its size was checked. Only that thread's own failures count: the process-wide count also rises with the failing source's refills and rescans.

The requests are not sent between the rounds on the daemon's thread, because a store that does not reply would then delay each round.

**Test.** `tests/logs/test_store_logs.py::test_deleted_recordings_leave_the_buffer_beside_a_failing_source`, which also checks that 403, 404 and 503 remove nothing. `test_wrong_url_or_variable_names_the_cause` now expects `does not exist` for a missing bucket.

**Cost.** While a rescan waits, each round sends up to one request for each buffered file, and waits up to 10 s for them if the rescan has already failed. A source that does not reply delays the check of the later ones by its timeouts. A mistyped bucket now ends a site's first start, like a mistyped prefix.
