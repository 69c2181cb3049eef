# `--wait` reported blobs as lost during a change that were absent before it

**IDs:** operator-e 3. **Found by:** a model testing the operator's tools.

**How it showed.** A pool with 8 lost blobs shrank from 5 to 3 nodes and lost none, but the command exited 1. Conversely, a real loss before the wait gave only a warning. Once, `remove-node --wait` exited with "Cannot connect" while the workers restarted.

**Cause.** The baseline was read after the request. Restarted workers count their lost blobs from 0. The first two reads were outside the retry loop.

**Fix.** `add-node`, `remove-node` and `replace-node --host` read the baseline before their request, and keep it in the credentials directory until a wait has ended. If no node had finished its check, a higher count fails with a message that says so. After its own request a command retries every read.

**Test.** `tests/administration/test_interrupted_changes.py::test_wait_compares_with_the_lost_count_from_before_the_request`, `tests/administration/test_interrupted_changes.py::test_wait_after_a_request_outlasts_a_restart_of_the_workers`.

**Cost.** One status request for each change. The first wait after a change also fails for a loss that followed the change.
