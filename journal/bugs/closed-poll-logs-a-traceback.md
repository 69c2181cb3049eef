# A closed poll for the update logged a traceback

**Found by:** a model killing nodes around the seal of a pool of seven, once, before the release.

**How it showed.** A checking node logged `Error handling request` with `ClientConnectionResetError` for `/update-part`. The round was not affected.

**Cause.** The requester closed its long poll just as the update arrived. `send_chunks` ended quietly on a closed connection while it wrote the body, but not while it wrote the headers.

**Fix.** The same handler covers both.

**Test.** `test_reply_to_a_closed_connection_logs_no_error` in `tests/node/test_update_download.py`; its case without a written chunk fails without the fix.
