import tracemalloc

import numpy as np

from coframe.model import kernels
from coframe.model.layout import get_parameter_count
from coframe.model.network import Network
from coframe.protocol.model_config import DEFAULT_LATENT_WIDTH, MODEL_PRESETS

MODEL = MODEL_PRESETS["small"]


def predict_twice(network, weights):
    generator = np.random.default_rng(0)
    features = generator.integers(-999, 999, (5, MODEL.feature_width), np.int16)
    actions = generator.integers(-999, 999, (5, MODEL.action_feature_width), np.int16)
    network.load(weights)
    latents = network.predict(network.predict(network.encode(features), actions), actions)
    network.unload()
    assert latents.shape == (5, DEFAULT_LATENT_WIDTH)
    return latents


def test_results_do_not_depend_on_recycled_memory_and_an_unloaded_network_holds_none(monkeypatch):
    weights = np.random.default_rng(1).integers(-(1 << 20), 1 << 20, get_parameter_count(MODEL), np.int32)
    network, results = Network(MODEL), []
    for value in (0, 0x5A):
        monkeypatch.setattr(kernels, "allocate_buffer", lambda size, value=value: memoryview(bytearray([value]) * size))
        tracemalloc.start()
        try:
            results.append(predict_twice(network, weights))
            held_bytes, peak_bytes = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
        assert held_bytes < peak_bytes // 10
    assert results[0].any()
    assert np.array_equal(*results)
