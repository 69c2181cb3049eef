# An interrupted `site disclosure` left training data in its output directory

- **ID:** clients-h 7. **Found by** a model testing the clients.
- **How it showed:** after a SIGTERM and a second run, the directory for a reviewer held the raw features and actions beside the sample.
- **Cause:** the temporary trace was in the output directory.
- **Fix:** it is in the site's `.coframe-cache/`.
- **Test:** `tests/administration/test_disclosure_sample.py`. The tester's script waits for the trace in the output directory; a copy that waits for it anywhere passes.
- **Cost:** a killed command leaves its trace in `.coframe-cache/sample-*`, until the command runs again at least a day later.
