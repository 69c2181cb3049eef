# `pool export` failed at an expired round without naming it

- **ID:** lead: export with retention. **Found by** a model testing the operator's tools.
- **How it showed:** the command ended with only `not_found` and a hash.
- **Cause:** only `replay` added the remedy to that error.
- **Fix:** the error names the round and `--first-round`.
- **Test:** `tests/administration/test_delta_access.py`.
- **Cost:** none.
