"""The ONNX file and the PyTorch module compute what `WorldModel` does."""

import subprocess
import sys
from dataclasses import replace

import numpy as np
import pytest

from coframe.model.export import export_model
from coframe.model.formats import ShapeError
from coframe.model.frame_encoder import EncoderError, FrameEncoder
from coframe.model.layout import initialize_weights
from coframe.model.stem import EncoderMap, StateMap
from coframe.model.world_model import WorldModel
from coframe.protocol.errors import CoframeError
from coframe.protocol.model_config import Architecture, ModelConfig
from coframe.simulation.warehouse import create_stem
from coframe.site import export_files
from coframe.site.export_files import write_export
from tests.logs.test_encoder import build_model, helper, onnx, wrap_in_branch

MODEL = ModelConfig(256, 16, 64, Architecture(3, 4, 1))
STEM = create_stem(MODEL)
GENERATOR = np.random.default_rng(0)
WEIGHTS = initialize_weights(MODEL, 0)
WEIGHTS += GENERATOR.integers(-(1 << 20), 1 << 20, len(WEIGHTS), np.int32)  # The predictor starts near 0.
STATE_MAP = StateMap(np.ones(3, np.float32), np.float32([40, 0, 9]), GENERATOR.integers(-512, 512, (3, 256), np.int16))
TWO_CAMERA_STEM = replace(
    STEM, frame_projection=GENERATOR.integers(-64, 64, (2 * 8, 12, 3, 256), np.int16), camera_count=2, state=STATE_MAP
)
TOLERANCE = 0.01  # docs/model.md states it.


def create_session(path):
    import onnxruntime

    return onnxruntime.InferenceSession(path, providers=["CPUExecutionProvider"])


def export_both(directory, stem, model=MODEL, weights=WEIGHTS):
    offset = np.arange(-128, 128, dtype=np.int16)
    centering = (None, offset, offset) if model.has_decoder else ()
    for name in ("model.safetensors", "model.onnx"):
        write_export(directory / name, export_model(model, stem, weights, {"revision": "7"}, *centering))
    return WorldModel.load(directory / "model.safetensors"), create_session(directory / "model.onnx")


def create_frames(*shape):
    return np.random.default_rng(shape).integers(0, 256, (*shape, 3), np.uint8)


@pytest.mark.parametrize("frame_size", [(16, 16), (480, 640), (37, 23), (5, 40)])
def test_onnx_file_equals_the_python_api(tmp_path, frame_size):
    model, session = export_both(tmp_path, STEM)
    frames, actions = create_frames(4, *frame_size), np.random.default_rng(1).normal(size=(4, 5, 3)).astype(np.float32)
    latents, features = session.run(["encoded_latents", "features"], {"frames": frames})
    np.testing.assert_array_equal(features, model.compute_features(frames))
    np.testing.assert_array_equal(latents, model.encode_frames(frames))
    expected, latents = model.predict_rollout(latents[0], actions), latents[:1]
    assert np.abs(expected[:, -1] - latents).mean() > 0.1
    for step in range(5):
        [latents] = session.run(["next_latents"], {"latents": latents, "actions": actions[:, step]})
        np.testing.assert_array_equal(latents, expected[:, step])
    [decoded] = session.run(["decoded_features"], {"latents_to_decode": latents})
    np.testing.assert_array_equal(decoded, model.decode_latents(latents))
    assert session.get_modelmeta().custom_metadata_map == model.metadata


def test_onnx_file_takes_several_cameras_and_ignores_an_unused_state_column(tmp_path):
    model, session = export_both(tmp_path, TWO_CAMERA_STEM)
    frames, states = [create_frames(3, 16, 24), create_frames(3, 40, 30)], np.float32([[0.3, np.nan, -2]] * 3)
    [latents] = session.run(["encoded_latents"], {"frames_0": frames[0], "frames_1": frames[1], "states": states})
    np.testing.assert_array_equal(latents, model.encode_frames(frames, states))


def test_onnx_file_of_a_model_without_a_decoder_has_no_such_output(tmp_path):
    config = ModelConfig(256, 16, 128)
    model, session = export_both(tmp_path, STEM, config, initialize_weights(config, 0))
    assert [output.name for output in session.get_outputs()] == ["encoded_latents", "features", "next_latents"]
    frames = create_frames(2, 16, 16)
    np.testing.assert_array_equal(session.run(None, {"frames": frames})[0], model.encode_frames(frames))


def create_encoder_stem(encoder_model):
    encoder, generator = FrameEncoder(encoder_model.SerializeToString()), np.random.default_rng(2)
    shape = encoder.embed_frames(create_frames(1, 10, 10), 2).shape[1:]
    encoder_map = EncoderMap(encoder, (10, 10), generator.normal(size=(2, *shape)).astype(np.float32), np.float32([60]))
    projection = generator.integers(-2000, 2000, (2 * shape[0], *shape[1:], 256), np.int16)
    return replace(STEM, frame_projection=projection, camera_count=2, encoder=encoder_map)


TOKEN_NODES = (
    helper.make_node("Reshape", ["maps", "shape"], ["rows"]),
    helper.make_node("Concat", ["leading", "rows"], ["joined"], axis=2),
    helper.make_node("Transpose", ["joined"], ["output"], perm=[0, 2, 1]),
)
TOKEN_CONSTANTS = {"shape": np.array([1, 24, 25]), "leading": np.ones((1, 24, 2), np.float32)}
VECTOR_NODES = helper.make_node("GlobalMaxPool", ["maps"], ["max"]), helper.make_node("Flatten", ["max"], ["output"])


@pytest.mark.parametrize("opset_version", [13, 17, 20])
@pytest.mark.parametrize(
    "encoder_model",
    [
        build_model(image_std="2,1,2"),
        build_model(*TOKEN_NODES, input_shape=(1, 3, 10, 10), constants=TOKEN_CONSTANTS),
        build_model(*VECTOR_NODES),
    ],
    ids=["maps", "tokens", "vector"],
)
def test_onnx_file_contains_the_pretrained_encoder(tmp_path, encoder_model, opset_version):
    encoder_model.opset_import[0].version = opset_version
    model, session = export_both(tmp_path, create_encoder_stem(encoder_model))
    frames = [create_frames(3, 20, 30), create_frames(3, 12, 10)]
    [latents] = session.run(["encoded_latents"], {"frames_0": frames[0], "frames_1": frames[1]})
    np.testing.assert_allclose(latents, model.encode_frames(frames), atol=TOLERANCE, rtol=0)
    assert latents.std(axis=0).mean() > 2 * TOLERANCE


def build_old_model(opset_version, *nodes, **constants):
    (model := build_model(*nodes, constants=constants)).opset_import[0].version = opset_version
    return model


def build_sparse_model():
    model = build_model(helper.make_node("Add", ["maps", "bias"], ["output"]))
    values, indices = onnx.numpy_helper.from_array(np.float32([1, 2]), "bias"), np.int64([1, 3])
    sparse = helper.make_sparse_tensor(values, onnx.numpy_helper.from_array(indices, "indices"), [24, 1, 1])
    model.graph.sparse_initializer.append(sparse)
    return model


def build_resizing_model(*scales):
    node = helper.make_node("Resize", ["maps", "scales"], ["output"], mode="nearest")
    return build_old_model(10, node, scales=np.float32([1, 1, *scales]))


UNUSUAL_ENCODERS = {
    "outer initializer": build_old_model(
        17, *wrap_in_branch(helper.make_node("Mul", ["maps", "factor"], ["inner"])), factor=np.float32(2)
    ),
    "output of If": build_model(*wrap_in_branch(helper.make_node("Relu", ["maps"], ["inner"]))),
    "sparse initializer": build_sparse_model(),
    "downsampling": build_resizing_model(0.7, 0.7),
    "LayerNormalization": build_old_model(
        13, helper.make_node("LayerNormalization", ["maps", "scale"], ["output"]), scale=np.ones(5, np.float32)
    ),
    "MeanVarianceNormalization": build_old_model(
        9, helper.make_node("MeanVarianceNormalization", ["maps"], ["output"])
    ),
}


@pytest.mark.parametrize("name", UNUSUAL_ENCODERS)
def test_onnx_file_contains_an_unusual_encoder(tmp_path, name):
    model, session = export_both(tmp_path, create_encoder_stem(UNUSUAL_ENCODERS[name]))
    frames = [create_frames(3, 20, 30), create_frames(3, 12, 10)]
    [latents] = session.run(["encoded_latents"], {"frames_0": frames[0], "frames_1": frames[1]})
    np.testing.assert_allclose(latents, model.encode_frames(frames), atol=TOLERANCE, rtol=0)


def test_encoder_that_the_conversion_changes_is_not_exported(tmp_path):
    with pytest.raises(EncoderError, match="its conversion changes the output"):
        export_both(tmp_path, create_encoder_stem(build_resizing_model(0.7, 1.7)))
    assert not (tmp_path / "model.onnx").exists()


def test_encoder_with_a_custom_operator_is_not_exported(tmp_path):
    stem = create_encoder_stem(build_model())
    custom = build_model(helper.make_node("Gelu", ["maps"], ["output"], domain="com.microsoft")).SerializeToString()
    with pytest.raises(EncoderError, match="custom operator"):
        export_both(tmp_path, replace(stem, encoder=stem.encoder._replace(model=FrameEncoder(custom))))


def test_onnx_file_runs_without_coframe_and_onnx(tmp_path):
    model, _ = export_both(tmp_path, STEM)
    np.save(tmp_path / "frames.npy", frames := create_frames(1, 48, 64))
    program = """
import sys
sys.modules.update(coframe=None, onnx=None, safetensors=None)
import numpy, onnxruntime
session = onnxruntime.InferenceSession("model.onnx", providers=["CPUExecutionProvider"])
numpy.save("latents.npy", session.run(["encoded_latents"], {"frames": numpy.load("frames.npy")})[0])
"""
    subprocess.run([sys.executable, "-c", program], cwd=tmp_path, check=True)
    np.testing.assert_array_equal(np.load(tmp_path / "latents.npy"), model.encode_frames(frames))


def test_onnx_export_replaces_only_another_export(tmp_path, monkeypatch):
    path, content = tmp_path / "MODEL.ONNX", export_model(MODEL, STEM, WEIGHTS, {"a": "1", "b": "2"})
    write_export(path, content)
    inode = path.stat().st_ino
    write_export(path, export_model(MODEL, STEM, WEIGHTS, {"b": "2", "a": "1"}), keeps_equal_file=True)
    assert path.stat().st_ino == inode
    write_export(path, export_model(MODEL, STEM, WEIGHTS, {"a": "3"}), keeps_equal_file=True)
    assert create_session(path).get_modelmeta().custom_metadata_map["a"] == "3"
    path.write_bytes(build_model().SerializeToString())
    with pytest.raises(CoframeError, match="is not an earlier output"):
        write_export(path, content)
    monkeypatch.setattr(export_files, "find_spec", lambda _: None)
    with pytest.raises(CoframeError, match=r"needs the package onnx; run pip install '\.\[onnx\]'"):
        write_export(tmp_path / "other.onnx", content)


@pytest.mark.slow
def test_torch_module_equals_the_python_api_and_has_gradients(tmp_path):
    torch = pytest.importorskip("torch")
    from coframe.model.torch_module import TorchWorldModel

    model, _ = export_both(tmp_path, TWO_CAMERA_STEM)
    module = TorchWorldModel.load(tmp_path / "model.safetensors")
    frames, states = [create_frames(1, 16, 24), create_frames(1, 40, 30)], np.float32([[0.3, np.nan, -2]])
    plans = np.random.default_rng(1).uniform(-0.5, 0.5, (6, 5, 3))
    actions = torch.tensor(plans, requires_grad=True)
    latents = module.encode_frames(list(map(torch.from_numpy, frames)), torch.from_numpy(states))
    rollout, expected = module.predict_rollout(latents, actions), model.predict_rollout(latents.detach(), plans)
    np.testing.assert_array_equal(latents.detach(), model.encode_frames(frames, states))
    np.testing.assert_array_equal(rollout.detach(), expected)
    np.testing.assert_array_equal(module.decode_latents(rollout).detach(), model.decode_latents(expected))

    loss = module.decode_latents(rollout).square().mean()
    loss.backward()
    assert all(parameter.grad.any() for parameter in module.parameters())
    improved = actions - 0.2 * actions.grad / actions.grad.abs().max()
    assert module.decode_latents(module.predict_rollout(latents, improved)).square().mean() < loss
    step = module.float()(latents, actions[:, 0])
    assert step.dtype == torch.float32
    np.testing.assert_allclose(step.detach(), expected[:, 0], atol=TOLERANCE, rtol=0)


@pytest.mark.slow
def test_torch_module_refuses_the_arguments_that_the_python_api_refuses(tmp_path):
    torch = pytest.importorskip("torch")
    from coframe.model.torch_module import TorchWorldModel

    model, _ = export_both(tmp_path, TWO_CAMERA_STEM)
    module, latents, actions = TorchWorldModel(model), np.zeros((2, model.latent_width)), np.zeros((2, 3))
    for method_name, *arguments in (
        ("predict_step", latents, actions[:, :1]),
        ("predict_step", latents[:, 1:], actions),
        ("predict_step", latents, np.zeros((5, 3))),
        ("predict_step", latents, actions + np.nan),
        ("predict_rollout", latents, actions + np.inf),
        ("predict_rollout", latents, actions[0]),
        ("predict_rollout", latents, actions[:0]),
        ("encode_features", np.zeros((2, 1))),
        ("decode_latents", latents[:, :1]),
    ):
        with pytest.raises(ShapeError) as expected:
            getattr(model, method_name)(*arguments)
        with pytest.raises(ShapeError) as actual:
            getattr(module, method_name)(*arguments)
        assert str(actual.value) == str(expected.value)
    latents, actions = torch.tensor(latents), torch.tensor(actions)
    assert torch.vmap(torch.func.jacrev(module, 1))(latents, actions).shape == (2, model.latent_width, 3)
    with pytest.raises(ShapeError, match="NaN"):
        torch.vmap(module)(latents, actions + np.nan)


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore:.*torch.jit.*deprecated", "ignore:Converting a tensor")
def test_torch_module_can_be_captured_as_a_graph(tmp_path):
    torch = pytest.importorskip("torch")
    from coframe.model.torch_module import TorchWorldModel

    module = TorchWorldModel(model := export_both(tmp_path, TWO_CAMERA_STEM)[0])
    examples, arguments = ((torch.zeros(count, model.latent_width), torch.ones(count, 3)) for count in (2, 5))
    torch.jit.trace(module, examples).save(path := str(tmp_path / "traced.pt"))
    for graph in (
        torch.jit.load(path),
        torch.export.export(module, examples, dynamic_shapes=({0: torch.export.Dim("batch")},) * 2).module(),
        torch.compile(module, backend="eager", fullgraph=True),
        torch.compile(torch.vmap(module), backend="eager", fullgraph=True),
    ):
        torch.testing.assert_close(graph(*arguments), module(*arguments))
        assert graph(arguments[0], arguments[1] + np.nan).isnan().all()
