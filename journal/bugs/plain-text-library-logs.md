# A library's error was logged as plain text

Lead 7 of the rounds report. A model testing the rounds saw it once, after a cancelled `/sum-stripe` request.

**Cause.** aiohttp uses the `logging` module, which had no handler, and so wrote a traceback between the JSON lines.

**Fix.** `configure_process` sends such records to the JSON log, as `library_message`.

**Test.** `tests/node/test_worker_logs.py`. **Cost.** None.
