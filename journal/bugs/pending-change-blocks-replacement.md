# A pending move or removal blocked the replacement of a lost node

**Found by:** a model testing the core (core-h 3).

**How it showed.** Node 2 of three was lost, its move or removal was requested, and node 1 restarted before the round ended. The pool waited for node 2's old address.
`replace-node` wrote the new address or advised a restore, and `--host OLD` needed a quorum.

**Cause.** The command used the node set's `target`, but a recovery waits for its `nodes`.

**Fix.** If no node of the pool serves, `--host OLD` writes a replacement at the old address. So does the command without `--host`, if the supervisors that answer list that address and have no quorum.
Otherwise it names the option. To the guard, the replacement is the old node with an empty disk.

**Rejected without a trial.**

- Always using `nodes`: the administrator's copy shows a change as pending after its completion, so the replacement would get an obsolete address.
- Replacing node 0 during a removal of all other nodes: it may already be the only voter, so the others' logs can lack committed entries. The refusal now names the command that cancels the removal.

**Test.** `tests/administration/test_node_replacement.py`.

**Cost.** Only for a node whose move or removal was requested: up to 3 s for three polls of the supervisors, or 15 s with `--host OLD`. If the administrator's machine cannot reach port 7403, the option is needed.
