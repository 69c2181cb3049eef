# A site's replay exceeded the site's request limit

**IDs:** clients-e 3. **Found by:** a model testing the clients.

**How it showed.** With open deltas and 8 threads, `replay` failed with `round 1: site 's22': rate_limited`, in the form of a difference.

**Cause.** The replay opened up to 60 downloads, and a site may have 16 requests open. After the retry timeout, only the reason `unavailable` raised `UnavailableError`, so `locate_errors` took any other for a failed check. With more than 64 threads, an auditor exceeded its limit too.

**Fix.** A site opens at most 8 downloads, which leaves 8 requests to its daemon. The limit also bounds the worker processes. Every retry timeout raises `UnavailableError`, which keeps the reason code.

**Test.** `tests/site/test_replay_sources.py::test_open_downloads_stay_below_the_request_limit_of_the_role`, `tests/site/test_transport.py::test_lasting_rate_limit_is_no_difference_of_a_replay`

**Cost.** A site's replay uses at most 8 processes, and any other at most 60. The cap `download_mbit_s` is still divided evenly among them, so a site, which gets one download from each API worker, can stay below it: 408 MB took 76 s at 200 Mbit/s.
