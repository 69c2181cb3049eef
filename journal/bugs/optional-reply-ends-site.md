# An unknown field in an optional reply ended `site run`

- **ID:** clients-g 12. **Found by** a model testing the clients.
- **How it showed:** an unknown field in the reply to `/v1/checkpoint` gave an `AttributeError`. In that to `/v1/restore`, it silently ended the site's poller.
- **Cause:** the message of a decoding error used the type's `__name__`, which a union lacks, so the tolerant decoding never began.
- **Fix:** the message uses the union's text.
- **Test:** `tests/protocol/test_tolerant_decoding.py`.
- **Cost:** none.
