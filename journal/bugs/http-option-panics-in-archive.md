# `allow_http` in `archive_options` ended every worker with a panic

**Found by:** a model testing the fixes, which set that key for a local endpoint.

**How it showed.** The node never became ready. Its log had only tracebacks that ended with "PanicException: Expected config prefix to start with aws_".

**Cause.** obstore raises an error for an unknown key, but panics on a key of its HTTP client. A panic is no `Exception`.

**Fix.** It becomes an error that names `archive_options` and its keys, as for an unknown key.

**Test.** `tests/storage/blobs/test_archive_options.py`. **Cost.** None.
