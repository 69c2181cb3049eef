# A slow download got the wrong advice

**IDs:** logs 13. **Found by:** a model testing logs.

**How it showed.** A late site was told to raise its threads or its upload cap.

**Cause.** Nothing measured downloads.

**Fix.** A download of 5 s or more is logged, and the advice names all three phases.

**Test.** `tests/site/test_local_faults.py::test_slow_download_is_logged_and_named_in_the_advice`

**Cost.** None.
