# An auditor on an unreliable link never caught up

**IDs:** site leads (--follow batches, --auditor-key). **Found by:** a model testing the site.

**How it showed.** It had cosigned 1 round of 8. With `--auditor-key`, another auditor hid the rounds that the required one had skipped.

**Cause.** It cosigned only after all open work, and repeated it after any timeout. Omissions came from the newest of all cosignatures.

**Fix.** A batch has at most 32 rounds, and 1 after a failure. Omissions come from the required auditors. A site's batch starts from the previous round's extract, so penalties are compared across batches. `--follow` also learns new node addresses.

**Test.** `tests/administration/test_delta_access.py::test_following_auditor_catches_up_over_a_link_that_fails_in_every_second_round`, `tests/administration/test_delta_access.py::test_required_auditor_is_not_hidden_by_another`

**Cost.** Each batch reads the revision headers again.
