# Growing a pool's model, and starting from an export

## Problem

A pool's model was fixed for its life, and a second pool could not start from the first one's weights.

## A growth is a configuration

The upgrade from format version 1 already converts a round's base weights, on the nodes and in replay. A growth reuses that, with the exact widening of `model/widening.py`.

| Question | Options | Choice |
|---|---|---|
| Which model an old revision has | Read its configuration, or list the earlier models in the present one | The list. A restore can lose a revision's configuration. Each growth adds weights, so the size identifies the model. |
| The probes, whose count and width depend on the model | Upload new assets, as an upgrade does, or derive them | Derive them |
| Who declines | Assume default limits, or have the sites report theirs | The error report carries six limits. A site without one counts as a default site, and the command says so. |

**We first planned new assets.** But a recovery that lacks the assets falls back to the previous configuration, since no site holds them. The head could then be wider than the pool's model, and no round could open.
The pool log has every configuration, so a growth that changes nothing else survives whatever the log survives. It also saves uploading a pretrained encoder again, and each site keeps its open logs.
The price is that added probes have no genesis embedding, so `to_genesis` compares only the others.

The first round drops the momentum, whose update has the old size, and the steady shares. The gates are calibrated from the widened genesis, so no site's delta influences a limit.

## Results

Real logs of a Unitree G1, one node and five daemons, one run. `hidden_width` went from 128 to 256 and the latent from 64 to 128, so from 136,192 to 403,200 weights.

| Revision | 22 | 23 | 24 | 25, the first grown one | 26 | 28 | 30 |
|---|---|---|---|---|---|---|---|
| 1-step ratio on 12 other episodes | 0.424 | 0.430 | 0.413 | 0.414 | 0.401 | 0.392 | 0.385 |

The converted base has the same ratios, bit for bit. All 120 deltas were accepted, and replay matched from the genesis.
On two shared cores, `--dry-run` took 2 s and the growth 29 s, of which 27 s were the calibration. That raised `clip_norm` from 6.4 to 10.0.

In one process, four such sites ran 12 rounds from revision 10. The withheld ratios were 0.485 / 0.387 without the growth, and 0.442 / 0.345 with it, on one seed. The gate weights stayed at 0.98 or more, also with fixed site frames.
A pool of three regions was grown, lost, and restored from a backup older than the growth. It resumed on the wider revision from its sites' logs.

## Starting from an export

An export holds the stem exactly, and the forward weights. Three things differ in the new pool:

- **The mean frame.** The weights expect the old pool's, and sites center on the new one's. The difference is folded into two biases.
- **The master weights' remainders** are lost. They are drawn at random, as in a widening.
- **The check that simulated sites improve the genesis** is skipped, since a trained model need not gain from a few public episodes.

A site's export is refused: it has that site's columns, and its mean frame would become public. With 13 real episodes, `pool init` took 15 s from an export and 23 s without one, on differently loaded cores. Widened to the size of `full`, it took 208 CPU-seconds.

## A growth to the size of `full`

The first attempt was stopped after minutes without output. No deadline had expired: the calibration trains 8 deltas of 20 million weights, as `pool init` does, and without a terminal its bar appeared only at the end.
Each long stage now prints a line every 10 s, and a slow calibration reports its steps. Fewer deltas were not tried, since the gates' percentiles already rest on 8.

| Pool, one run each | Wall time | CPU time |
|---|---|---|
| Synthetic, without sites, on two shared cores | 156 s | 221 s |
| Real logs, on two cores at idle priority, beside the node and three sites that ran rounds without a pause | 362 s | 196 s |

In the second, the first grown round accepted all three deltas and published.
