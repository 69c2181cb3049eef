"""Freivalds' check of a recorded inference."""

import numpy as np
import pytest
from msgspec.structs import replace

from coframe.model.layout import get_parameter_count, initialize_weights, split_layers
from coframe.model.network import Network
from coframe.model.product_check import AccumulatorLog, CheckingNetwork, ProductCheckError, RecordingNetwork
from coframe.model.program import KERNEL_NAMES, KERNEL_VARIABLE
from coframe.model.rounding import DeltaLayer
from coframe.protocol.model_config import MODEL_PRESETS

MODEL = replace(MODEL_PRESETS["small"], hidden_width=256)
WEIGHTS = initialize_weights(MODEL, 1)


def run_inference(network, row_count=13):
    random = np.random.default_rng(0)
    codes = split_layers(MODEL, random.integers(-9, 10, get_parameter_count(MODEL), np.int8))
    network.load(WEIGHTS, [DeltaLayer(layer, 9000) for layer in codes], 20000)
    products = network.record_code_products()
    latents = network.encode(random.integers(-1024, 1024, (row_count, MODEL.feature_width), np.int16))
    for _ in range(2):
        latents = network.predict(
            latents, random.integers(-1024, 1024, (row_count, MODEL.action_feature_width), np.int16)
        )
    features = network.decode(latents)
    network.finish()
    return features.tolist(), {index: product.sum() for index, product in products.items()}


def record_inference(row_count=13):
    log = AccumulatorLog()
    run_inference(RecordingNetwork(log, MODEL), row_count)
    return log


@pytest.mark.parametrize("kernel_name", KERNEL_NAMES)
@pytest.mark.parametrize(("row_count", "thread_count"), [(1, 1), (13, 1), (700, 3)])
def test_checked_inference_has_the_same_result(monkeypatch, kernel_name, row_count, thread_count):
    monkeypatch.setenv(KERNEL_VARIABLE, kernel_name)
    log = record_inference(row_count)
    assert run_inference(CheckingNetwork(log, MODEL, thread_count), row_count) == run_inference(
        Network(MODEL), row_count
    )
    assert not log


@pytest.mark.parametrize("bit", range(32))
def test_every_flipped_bit_of_an_accumulator_fails(bit):
    random = np.random.default_rng(bit)
    for index in range(len(record_inference())):
        log = record_inference()
        log[index].view(np.uint32).flat[random.integers(log[index].size)] ^= np.uint32(1 << bit)
        with pytest.raises(ProductCheckError, match="Freivalds"):
            run_inference(CheckingNetwork(log, MODEL))


def test_errors_that_cancel_modulo_the_word_size_fail():
    for _ in range(100):  # Without the limit on the magnitude, a quarter of the draws would pass.
        log = record_inference()
        log[-1].view(np.uint32)[:2, 0] ^= np.uint32(1 << 31)
        with pytest.raises(ProductCheckError, match="Freivalds"):
            run_inference(CheckingNetwork(log, MODEL))


def test_log_of_other_calls_fails():
    with pytest.raises(ProductCheckError, match="no accumulators of shape"):
        run_inference(CheckingNetwork(record_inference(12), MODEL))
