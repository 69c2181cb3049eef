# A slow site catches up through the updates

## Problem

With `full`, 60 s rounds and a downlink of 3 Mbit/s, a site of release 0.4.0 joined 0 of 9 rounds. It applied at most one update (16 s), and otherwise downloaded the model (219 s), after which it was
three or four revisions behind again. Reading the code showed a second cost: after a long download it trained for the round that it had seen before the download, which had closed by then.

## Options

| Design | Why not |
|---|---|
| The nodes merge several updates into one | The sum of rounded updates is not compact, each starting revision needs its own, and nobody has signed it. |
| Fetch the recent headers to find the site's revision | One more request. The site has just verified the same headers. |
| **Walk back from the target over the verified headers in memory** | |

`site/update_chain.py` follows `base_revision`, so it crosses reverts, and stops once the updates would exceed the model. Each step checks the hash of the weights. A missing or wrong update falls back to the model.
A download that outlasts the round's deadline is followed by a new poll. Downloads already resumed on any node.

```python
# Before
if head.weights == weights and head.update is not None and self._has_base_weights(head):
    await self._download_update(head)
# After
for revision in self._find_update_chain(weights):
    await self._download_update(revision)
```

## Result

One run of the same workload, 6 sites and 3 nodes on loopback. The checker was clean and the replay matched. The two changes were not measured apart.

| Round | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Seconds until the slow site held its revision | 261 | 204 | 143 | 98 | 54 | 20 | 21 | 22 |
| The site took part | | | | | | yes | yes | yes |

It joined 4 of 9 rounds: every one from the sixth. Its first 219 s are the genesis.

## Limits

An update is applied in place while it arrives, so a site that is killed during one downloads the model again. So does one that restarts between two updates of a chain, because only its head is loaded.
