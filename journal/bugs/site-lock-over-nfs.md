# A site's lock did not reach another machine over NFS

**IDs:** dependencies note (flock). **Found by:** a model checking dependencies.

**How it showed.** By reading: two machines could run one site directory.

**Cause.** NFS keeps a directory's `flock` local.

**Fix.** The site also locks `.coframe-site.lock`. No NFS server was used in the test.

**Test.** `tests/site/test_local_faults.py::test_lock_of_another_machine_is_respected`

**Cost.** One file.
