"""Compare a file from `coframe model encoder` with the `transformers` implementation of its DINOv2 model.

It needs torch, transformers, onnxruntime and Pillow, but not Coframe. It also prints the values in
tests/logs/test_encoder.py.
"""

import argparse
import time

import numpy as np
import onnxruntime
import torch
from PIL import Image
from transformers import AutoModel

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("encoder", help="The ONNX file, with all stages.")
parser.add_argument("image")
parser.add_argument("--model", default="facebook/dinov2-small")
arguments = parser.parse_args()
torch.set_num_threads(1)
options = onnxruntime.SessionOptions()
options.intra_op_num_threads = 1
session, reference = (
    onnxruntime.InferenceSession(arguments.encoder, options),
    AutoModel.from_pretrained(arguments.model),
)
metadata = session.get_modelmeta().custom_metadata_map
mean, deviation = (255 * np.array(metadata[key].split(","), np.float32) for key in ("image_mean", "image_std"))


def compare_features(frame: np.ndarray) -> np.ndarray:
    inputs = ((frame - mean) / deviation).astype(np.float32).transpose(2, 0, 1)[None]
    started = time.process_time()
    [actual] = session.run(None, {"frames": inputs})
    duration_s = time.process_time() - started
    with torch.no_grad():
        expected = reference(torch.from_numpy(inputs)).last_hidden_state[0, 1:].numpy().T.reshape(actual.shape)
    error = np.abs(actual - expected).max()
    print(f"{frame.shape[:2]}: largest error {error:.1e}, deviation {expected.std():.2f}, {1000 * duration_s:.0f} ms")
    return expected[0]


for size in ((224, 224), (112, 112), (224, 168), (230, 100), (518, 518)):
    compare_features(np.asarray(Image.open(arguments.image).convert("RGB").resize(size)))
rows, columns, channels = np.indices((42, 56, 3))
print(compare_features((rows * columns + 80 * channels) % 256)[:2].astype(float).round(3).transpose(1, 2, 0).tolist())
