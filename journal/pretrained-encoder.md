# A pretrained encoder

## The problem

The pixel stem projects 16 x 16 frames. A linear probe reads a robot's state from its features poorly, and under other lighting worse than a constant guess.

## Which output to use

Real logs of a Unitree G1: 93 episodes, every tenth frame. Principal components come from a fifth of the episodes. A ridge probe for the 26 joint
positions is tested on another fifth, also with a random exposure, white balance, gamma and gradient. Each figure is the mean squared error relative to a constant guess. One run.

| Input | 64 components | Changed lighting | 256 components | Changed lighting |
|---|---|---|---|---|
| Pixels, 16 x 16 | 0.393 | 0.623 | 0.400 | 1.272 |
| ResNet-18, stage 3, averaged to 1 x 1 | 0.303 | 0.597 | 0.257 | 0.619 |
| **Stage 3, 4 x 4** | 0.257 | 0.275 | 0.201 | 0.245 |
| The same, with each channel standardized | 0.260 | 0.276 | 0.202 | 0.242 |
| Stage 3, 7 x 7 | 0.264 | 0.275 | 0.186 | 0.210 |
| Stage 4, 1 x 1: the usual embedding | 0.395 | 0.467 | 0.365 | 0.451 |
| Stage 4, 4 x 4 | 0.327 | 0.345 | 0.259 | 0.304 |

The usual embedding is hardly better than pixels in the original light. A grid of 7 x 7 gains nothing at the latent's width of 64, and triples the projection and the memory of `pool init`.
Standardizing channels gains nothing, so there is one scale. The output is quantized to the range of a centered pixel, so the fit, the integer projection and the export are those of the pixel stem.

## In a pool

`benchmarks/model/encoder_probe.py`: four sites, `small`, format version 3, 30 rounds. The two stems' 1-step ratios measure different features, and are not comparable.

| Stem | Seed | Published | 1-step ratio | Probe | Probe, changed lighting |
|---|---|---|---|---|---|
| Pixels | 1 | 30 | 0.388 | 0.383 | 0.485 |
| Pixels | 2 | 30 | 0.399 | 0.414 | 0.534 |
| Pixels | 3 | 30 | 0.387 | 0.387 | 0.510 |
| Encoder | 1 | 30 | 0.449 | 0.285 | 0.293 |
| Encoder | 2 | 30 | 0.450 | 0.284 | 0.291 |
| Encoder | 3 | 30 | 0.451 | 0.288 | 0.295 |

The latent keeps less than 64 principal components do (0.285 against 0.257). The probe was fitted on other episodes here, so that gap is approximate.

One site with `thread_count = 8` on 8 cores of a loaded host (load 25 to 150) trained `full` against three nodes, at the default interval of 900 s and the default minimum.
Its logs were 1,023 episodes from `benchmarks/sites/site_restart.py`. It saved its delta 535 s after the first opening, which included encoding 32,000 transitions, and 58 s and 16 s after the
next two. The next sample was ready 5 minutes after round 2. All three deltas were accepted, replay matched, and the revision exported. This was one run, before the audit of version 3 and the two changes below.

Resizing to 224 x 224 took 7 to 11 ms a frame, in a loop over the output's rows. A loop over the three offsets within a box takes 1.4 ms. Batches of 8 were no
faster on one core than single frames (19 to 25 ms against 17 to 21 ms), so a CPU takes single frames.

## Where the file lives

| Option | Result |
|---|---|
| A blob of its own, which the assets name by hash | Access rules, bundles, backups, restores and upgrades would each have to follow one more reference, and a missed one loses the pool's stem. |
| **A tensor of the assets** | Chosen. All of those carry it unchanged. In exchange, each process that decodes the assets holds it: 11 MB for this ResNet-18. |

## Running a stranger's graph

- The check walks every Protobuf message, because subgraphs and attributes can hold nodes and tensors. The default domain is not enough: ONNX Runtime has
  operators of its own there, such as `Affine`. The runtime gets the checked model serialized again, and is told not to detect its own file format.
- `Privacy.md` of ONNX Runtime 1.32 says that official Linux builds send telemetry by default, that the API can turn it off only after a first event, and that
  `ORT_DISABLE_TELEMETRY=1` before the import prevents all of it. The loader sets that variable.
- The CPU package lists `AzureExecutionProvider` first, so the providers come from a list of GPU providers and not from all available ones. No GPU was tested.
- A graph can still use much time or memory, and the pool's administrator chooses what the features show, as with the pixel stem.

## Making the file

Exporting with PyTorch would add a large install for one command. `model/resnet.py` writes the graph from the safetensors weights instead. With all four stages and the
model's classifier, it labels a portrait in uniform as a suit. Other architectures need their own exporter. No DINOv2 file in ONNX was available, so only a generated graph tests token outputs.
