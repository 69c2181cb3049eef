# A proxy that repeats replies ends `replay --follow` (open)

- **ID:** clients-g 16. **Found by** a model testing the clients.
- **How it shows:** in a pool without TLS, a proxy answers 5% of the requests with an earlier reply. Followers exit with another round's number or a wrong hash. Nothing wrong is cosigned.
- **Cause:** a replay stops at the first wrong reply, and cannot tell the proxy's from the pool's.
- **No fix was tried.** Unlimited retries would hide a pool that serves wrong data, and limited ones only lower the rate.
- **Test:** an expected failure in `tests/administration/test_delta_access.py`.
