# Changes of access that were not approved, listed or attributed

**Found by:** models reading the code, as leads of 0.5.0. Each test below fails on the code before its fix.

| How it showed | Cause | Fix |
|---|---|---|
| A restore's new administrator caused no event, and sites that list their readers accepted the new key unasked. | The held change had no records. | It has the event and the change of the readers. Such sites now decline until `site apply`, as after any reissue. |
| A viewer that brought the root's chain was the actor of `keys_changed`. | Each request's member is the actor. | Only an administrator is. |
| With approvals on, one administrator could reinstate a site, which then read the earlier rounds with open deltas. | The check read only the current configuration. | The API reads every configuration that the settings have named. The regions still check only the current one, since a host reads all deltas anyway. |
| An auditor whose `site.toml` was lost bypassed its proxy. | Only a site's join wrote a manifest. | Any join with that file copies its settings. |
| `site apply --json` accepted a reissued reader silently. | Only the text listed it. | The field `reissued_readers` |
| With approvals on, `pool enroll --csv` wrote the invitations and no CSV, and proposed only the first 500 members. | The first refusal ended the command. | It sends every batch, writes the outcome `proposed`, and then fails as before. A first version returned normally from the step that holds the invitations' seed, which deleted the seed, so a repeated command made another proposal. |
| The node commands asked for the root key although `--root-key` was given. | `check_pool_directory` did not get it. | It does, and stores the rotated API authority in the pool directory. |
| A round's copy with a malformed plaintext got the status 500. | msgspec's error was not translated. | It is refused. |

**Not bugs.** A publication that exceeds its budget is a stall also early in the interval: that is [the rule](../stalled-rounds.md#the-rule), and sites wait meanwhile. Headers restart an adoption only while the recovery
asks for some, so they delay none that has its log and its chain.

**Tests.** `tests/administration/test_access_records.py`, `test_outdated_root_key.py::test_node_change_takes_a_rotated_api_authority_with_a_separate_root_key`, and `tests/node/test_tampered_messages.py`
