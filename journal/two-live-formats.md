# Rounds of versions 5 and 6 on the same nodes

## Problem

Several fixes change a revision: the limit on fills, the best revision after a growth, the fade and the objections. So they need format version 6.
But 400 operators do not upgrade at once, and a site of 0.5.0 declines a configuration that it does not fully understand, since that could change what it discloses.

## Options

| Option | Verdict |
|---|---|
| [One live format](one-live-format.md), as in 0.5.0 | The nodes' fixes for forks and losses would stop every site until it had upgraded. |
| Keep `version` at 5, and select the new rules by a field that old sites ignore | Their replay would compute other results without knowing it, and the configuration could not carry the field. |
| **Open rounds of both versions, and let the administrator choose the time** | Chosen |

Version 6 differs only in its `CombiningRules`, which replay needs for both versions anyway. So the nodes gain one constant, `OLDEST_TRAINABLE_VERSION`, and no second code path.
`pool upgrade` refuses while a site of 0.5.0 has taken part in the last 96 rounds, unless it is forced. Such a site is then told to upgrade, and gets no penalty.

The nodes themselves stop together. Their new metadata records are not tied to the round's version, so the control port has a new prefix, and cluster version 2 keeps a node of 0.5.0 from starting again.

## Cost

A pool keeps the four faults of version 5's rules until its administrator upgrades it. `tests/release/test_version_5_pool.py` runs the real 0.5.0 site against the new nodes.
