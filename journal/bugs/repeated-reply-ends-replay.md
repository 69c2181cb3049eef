# A proxy that repeated replies ended `replay --follow`

- **ID:** clients-g 16. **Found by** a model testing the clients.
- **How it showed:** in a pool without TLS, a proxy sent 5% of the replies twice. Followers exited with another round's number or a wrong hash. Nothing wrong was cosigned.
- **Cause:** nothing tied a reply to its request, so every client took the second copy for the reply to its next request.
- **Fix:** each reply has `Coframe-Request-Digest`, a hash of the request's `Authorization` header. After a mismatch, the client resets the connection and retries.
- **Not chosen:** repeating a failed replay, which would hide a pool that serves wrong data.
- **Test:** `tests/administration/test_delta_access.py`. It replaces an expected failure that substituted the reply above the HTTP client, where no proxy can.
- **Cost:** 42 bytes in each reply. Nodes of earlier releases send no such header, and their replies are taken as before.
