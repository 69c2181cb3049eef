# A trace of under 1 GB

## Problem

A `full` site wrote 3.35 GB in each round, or 320 GB a day: 4.7 MB of tensors and 1.7 MB of leaves for each step. The limit
was 1 GB, and a restarted site must still answer within the 60 s of a challenge.

## Options

| Option | Trace | Outcome |
|---|---|---|
| Keep the records in memory, and train again after a restart | 0.1 GB | Not built. A site may need most of the round's deadline to train, so it would miss the challenge. |
| Checkpoints | 160 MB each | Not built. The histories need every step, so nothing is skipped. |
| Pack every tensor | 1.8 GB, from 40 steps | Too large. Up to 122 steps we store every tensor, because the answers then need no matmuls. |
| **Store only what the two 3,072 × 3,072 layers produce, and train the rest again** | 0.88 GB | The other layers are 8% of the weights. |

## What each change gains

For 500 steps. The first three rows are calculated from the layout, for the 8-layer network.

| Change | Saved, MB |
|---|---|
| Only the tensors and leaves of the large layers | 1,570 |
| One leaf for an accumulator column and its strip | 123 |
| The roots of 16-leaf subtrees, stored so that only opened subtrees are hashed again | −33 |
| Bit planes relative to each column's minimum: 8.5 bits a cell | 550 |
| No plane for the gradients' lowest bit, which is always set | 20 |

The size depends on the data, so the site reserves space for 16 bits a cell.

## The time to answer

CPU time for the three answers of `full` with 40 steps, on a machine whose load varied from 10 to 45, which alone changes
these by a third.

| Part | First build, ms | Change |
|---|---|---|
| Replaying the opened strips | 220 | Buffers allocated once, and plain dot products for the one or two columns of a step |
| Hashing the int16 columns again, and the trees | 220 | Only the opened subtrees |
| Unpacking, twice | 130 | Branch-free and vectorized: 0.24 to 0.14 ms for 128 × 3,072 cells. Then not packed at all if every layer is stored. |
| Expanding the masks | 100 | First stored (20 MB). Then not needed, because a trace of every layer now has every leaf. |
| Masks of the opened columns, circuits and plan | 100 | The plan's tables built with NumPy |

The total fell from about 1.0 s to 0.7 s with the subtrees, and to 0.45 to 0.65 s, at a load of 150, with the rest. The load hid
the gain of each of those alone.
