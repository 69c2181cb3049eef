# Weights for an upgraded pool

## Problem

A version 1 head has no decoder, and was trained with another activation and loss. Nodes and replay must derive the same version 2 weights from
it. The only data that all of them hold is the validation set.

## Options

A `small` head after 24 rounds of 8 warehouse sites, and one after 10 rounds of 3 sites on real logs. Training uses the first quarter of the
validation set: 16,384 transitions, and 125. Each cell is the held-out 1-step feature ratio after 0, 500, 1,000 and 2,000 steps.

| Start | Warehouse | Real logs |
|---|---|---|
| Random weights | about 1, 0.641, 0.585, 0.541 | about 1, 9.5, 29, 51 |
| The head, with a new decoder | 1.26, 0.578, 0.558, 0.541 | 2.8, 7.5, 29, 51 |
| **The same, with the latent halved** | 1.07, 0.572, 0.556, 0.541 | 1.4, 7.1, 19, 31 |
| The same, after 400 steps of the decoder alone | 0.77, 0.560, 0.550, 0.534 | 3.2, 13, 60, 97 |

Training the decoder first gains less than the same number of ordinary steps, so we left it out. The step count is limited to four epochs, because
a small set is overfitted at once. The trained episodes leave the validation set. Otherwise the converted weights would score better on it than any
honest revision, and the pool would keep reverting to them.

## A wrong guess

We expected the head to carry most of its quality over. It saves about 500 steps against random weights, and the result is about as good as a new
genesis (0.55). The predictor's value lay in a latent geometry that the new loss replaces. An upgraded pool therefore learns again what it had
learned. With very few public episodes, its first base is no better than predicting no change.

Distilling the old predictor into the new one was not tried: it needs a loss that the integer trainer does not have.
