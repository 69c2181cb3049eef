# Unusual proxy credentials gave a traceback, or showed the password

- **ID:** clients-h 8. **Found by** a model testing the clients.
- **How it showed:** a `€` in the password or an encoded colon in the name gave a traceback. A backslash was retried for 15 s, and the error showed a password that had a space.
- **Cause:** the URL's check accepted what the HTTP client refuses, and the redaction stopped at white space.
- **Fix:** such a URL is refused with the cause, and the redaction covers white space.
- **Test:** `tests/site/test_settings.py`.
- **Cost:** none.
