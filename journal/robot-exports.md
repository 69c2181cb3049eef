# Exports for robots, and DINOv2

## Problem

A model left the pool only as safetensors for `WorldModel`, which needs the whole package, Python 3.11 and NumPy 2. ROS 2 Humble has Python 3.10. A port by hand agreed within 0.004, but lacked the resize.

## One ONNX file

| Question | Options | Choice |
|---|---|---|
| How to offer three parts | One file each; one graph whose inputs are all required; inputs with default initializers; `Optional` inputs and an `If` for each part | The last. A daemon can replace one file atomically. Required inputs would run a pretrained encoder in each step of a planner. |
| Precision | float32, or float64 with the integer model's rounding | The latter, since float32 without rounding once exceeded the tolerance in a deep model. The file stores float32, and the runtime folds the casts. |
| Resizing frames of any size | `Resize`, or two products with box matrices that the graph builds from the shape | The products. No mode of `Resize` has the stem's uneven boxes. |
| A pretrained encoder | Concatenate the frames, or `Scan` over them | `Scan`, because an encoder may take only a batch of 1. |

`model/export_arithmetic.py` has the arithmetic once, against eight operations of a back end. NumPy, ONNX and PyTorch give the same bits with the pixel stem. With DINOv2 the latents differ by at most one unit, 0.001.

Milliseconds on one core of a loaded AMD EPYC, the best of five:

| Model | Write, load | One frame of 480 x 640: ONNX, NumPy | One step of 100 plans: ONNX, NumPy |
|---|---|---|---|
| `small` | 990, 30 | 2.1, 1.1 | 0.4, 0.4 |
| `full` | 1,410, 490 | 28, 8 | 67, 60 |
| `small` with DINOv2 | 2,120, 550 | 86, 165 | 0.4, 0.6 |

Most of the first write is the import of `onnx`. ONNX Runtime is slow on a product with one row, which we left. `coframe model export` of a live `small` pool took 0.9 s, or 2.1 s for ONNX; with the size of `full`, 3.1 s and 5.4 s.

**What failed.** ONNX Runtime 1.20 refused the file with DINOv2, while 1.32 ran it: inside `Scan` it knew no rank, and took an empty size for a `Resize`. The body now declares its input's shape. Both were run in an environment without Coframe.

## Which revision a site exports

`export_revision = "improving"` scores the exported and the newest revision on the same held-out sample each time. A stored ratio would have been cheaper, but a rescan or a new camera adapter changes the sample.
So the site keeps the exported weights in a file, since retention can delete them at the pool. Without held-out episodes it exports one revision, keeps it, and says so.
A pinned export still follows the site's input transform, because a changed unit or camera would otherwise give wrong predictions.

## DINOv2

`model/dinov2.py` writes the graph from the weights, as for a ResNet, so the command needs no PyTorch. The graph interpolates the position grid itself, so `frame_size` can trade accuracy for time.
`benchmarks/model/dinov2_reference.py` compares it with `transformers` 5.27 on a photograph. The tokens' deviation is 2.6.

| Frame | 112 x 112 | 100 x 230 | 168 x 224 | 224 x 224 | 518 x 518 |
|---|---|---|---|---|---|
| Largest error | 1.2e-4 | 1.1e-4 | 1.4e-4 | 1.5e-4 | 3.8e-4 |
| CPU milliseconds | 36 | 57 | 85 | 138 | 942 |

The conversion takes 6 s. `pool init` on 10 real episodes at 112 x 112 took 232 CPU-seconds, and refused 3 episodes as too few. No round ran on that pool.
Whether a pool learns more with it than with the ResNet-18, and from which block, was not measured.
