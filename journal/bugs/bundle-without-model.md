# `model export` called an intact bundle's file missing

**IDs:** clients-c 11. **Found by:** a model testing the clients.

**How it showed.** The report's trigger is lost. A bundle of one aborted round exported and replayed correctly, but `model export --bundle` failed with `blobs/000000/... is missing`, as for a damaged bundle.

**Cause.** An aborted round brings no assets or weights. A bundle also lacks the configuration of a revision from before its first round, if that has changed since.

**Fix.** The export uses the configuration of a round that starts from the revision. Without such a round, it says that the bundle does not hold the model, and what to use instead. The bundle's layout stays, because a round can be aborted for lost weights.

**Test.** `tests/administration/test_delta_access.py::test_site_replay_names_an_aborted_round` and `tests/model/test_export_command.py::test_pool_and_bundle_export_the_same_revisions`.

**Cost.** None.
