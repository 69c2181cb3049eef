# `pool add-node` and `pool pause` could not be repeated

**Found by:** a model testing the fixes to backup, restore and node changes.

| Command | How it showed | Cause | Fix |
|---|---|---|---|
| `add-node`, killed while it wrote a node's directory | Every repetition failed with "pool/node-1 is not empty". | The directory had `keys/`, but no `pool.json` yet. | A directory with only an empty `keys/` and temporary copies of `pool.json` counts as unused. |
| `pause`, in a restored pool that was paused already | It failed with "cannot change the settings". | The node could not tell its unchanged settings from those of `revert --cancel`, which it must refuse. | The command marks its request with `pause=1`. |

**Test.** `tests/administration/test_interrupted_changes.py::test_growth_continues_in_a_directory_without_a_pool_record`,
`tests/node/cluster/test_reconciliation.py::test_commands_that_the_reconciliation_would_undo_are_refused`.

**Cost.** One query parameter.
