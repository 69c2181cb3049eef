# A message followed the bytes of a piped export

**IDs:** clients-e, seen once. **Found by:** a model testing the clients.

**How it showed.** `model export /dev/stdout` into a pipe gave a file that safetensors refuses.

**Cause.** The command printed `Wrote revision ...` to the same pipe. So did `site finetune`, `model encoder` and each `--csv`. A second tester found the same in `pool token --output /dev/stdout --json`.

**Fix.** If the output is the pipe of standard output, they print to standard error.

**Test.** `tests/model/test_export_command.py::test_pool_and_bundle_export_the_same_revisions`, `tests/administration/test_replay.py::test_piped_token_is_followed_by_no_summary`

**Cost.** None.
