# A cutoff refused the certificate of an honest node

**Found by:** a model testing the fix of [removed-disk-offers-keys](removed-disk-offers-keys.md), on real processes. No release had it.

**How it showed.** `pool nodes --wait` never ended, the node served no site, and `rotate-node-key` failed after 15 s.

| Trigger | Cause | Fix |
|---|---|---|
| `remove-node` with a clock one hour ahead, then `add-node` with the right time | The removal's cutoff was only in the key set, so each new certificate expired before it. `rotate-certificates`, which the error advises, had the same defect, as did a restore from a pool directory without `retired-certificates.json`. | A command that issues certificates also reads the cutoffs from the root key's file, if that is readable. The node commands store them in `authority/`. |
| `replace-node` at the same address, and later an installation from `pool/node-I` | Only a move renewed that copy, so it kept the certificate that the command had retired. | Each replacement renews the copy's API certificate, unless a node runs there. |

`authority/` can now have the cutoff of a removal that is later cancelled. So the credentials, whose copy reaches the key set, get only the cutoffs of the indices that a command retires.

**Limits.** `rotate-certificates` and `restore` without the root key know only the cutoffs in `authority/`. If a missing one is ahead of their clock, repeat them with the root key, or run `rotate-api-authority`.

**Tests.** In `tests/administration/test_retired_certificates.py`: `test_node_is_certified_after_a_removal_with_a_later_clock`, `test_outdated_pool_directory_issues_no_retired_certificate` and `test_replaced_node_can_be_installed_again_from_the_pool_directory`.
