# A traceback at a node's shutdown: `negative file descriptor`

**Found by:** a model, once, in a node's log.

**How it showed.** `reset_connection` raised `ValueError: negative file descriptor` while a node stopped.

**Cause.** uvloop can close a socket without marking its transport as closing, and `setsockopt` then raises `ValueError`, where asyncio raises `OSError`.
A `create_connection` that is cancelled after `connection_made` gives the same error. That this was the path in that shutdown is not established.

**Fix.** `reset_connection` ignores both errors, as the site's `TCP_INFO` call does. The other socket options are set only on new sockets.

**Test.** `tests/storage/test_congestion.py`

**Cost.** None.
