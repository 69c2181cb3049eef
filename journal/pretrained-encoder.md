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
