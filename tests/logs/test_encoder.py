"""Pretrained encoders: which ONNX files are accepted, and a running pool that has one."""

import asyncio
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numpy as np
import psutil
import pytest
import safetensors.numpy
from matplotlib import cbook
from PIL import Image

from coframe.admin.local_cluster import LocalCluster
from coframe.aggregation.assets import decode_assets
from coframe.client.credentials import load_credentials
from coframe.client.pool_cache import PoolCache
from coframe.client.transport import PoolClient
from coframe.datasets import LogError, LogOptions, open_logs, read_public_data
from coframe.model.formats import BIAS_INPUT
from coframe.model.frame_encoder import EncoderError, FrameEncoder
from coframe.model.stem import resize_frames
from coframe.model.world_model import WorldModel
from coframe.protocol.config_files import ConfigError
from coframe.protocol.model_config import MODEL_PRESETS
from coframe.site import encoder_process
from coframe.site.encoder_process import IsolatedEncoder
from coframe.site.settings import SiteSettings
from coframe.site.site_logs import SiteLogs
from tests.logs.test_pool_inputs import POOL_CONFIGURATION, join_site
from tests.logs.two_arms import create_episode, write_logs
from tests.site.test_commands import invoke_command, run_command

onnx = pytest.importorskip("onnx")
helper, FLOAT = onnx.helper, onnx.TensorProto.FLOAT

KERNEL = np.random.default_rng(0).normal(size=(24, 3, 2, 2)).astype(np.float32)
FRAMES = np.random.default_rng(1).integers(0, 256, (11, 8, 8, 3), np.uint8)


def build_model(*nodes, input_shape=("batch", 3, "height", "width"), input_type=FLOAT, constants=(), **metadata):
    """A convolution from `frames` to `maps`, followed by `nodes`."""
    nodes = [helper.make_node("Conv", ["frames", "kernel"], ["maps"], strides=[2, 2]), *nodes]
    graph = helper.make_graph(
        nodes,
        "encoder",
        [helper.make_tensor_value_info("frames", input_type, input_shape)],
        [helper.make_tensor_value_info(nodes[-1].output[0], FLOAT, None)],
        [onnx.numpy_helper.from_array(array, name) for name, array in {"kernel": KERNEL, **dict(constants)}.items()],
    )
    operator_sets = [helper.make_opsetid("", 17), helper.make_opsetid("com.microsoft", 1)]
    model = helper.make_model(graph, opset_imports=operator_sets, ir_version=8)
    helper.set_model_props(model, metadata)
    return model


def embed_frames(model, max_side=4):
    return FrameEncoder(model.SerializeToString()).embed_frames(FRAMES, max_side)


def wrap_in_branch(node):
    """Return the nodes that run `node`, whose output is `inner`, in a subgraph."""
    branch = helper.make_graph([node], "branch", [], [helper.make_tensor_value_info("inner", FLOAT, None)])
    condition = helper.make_node("Constant", [], ["condition"], value=onnx.numpy_helper.from_array(np.array(True)))
    return condition, helper.make_node("If", ["condition"], ["output"], then_branch=branch, else_branch=branch)


def build_external_constant():
    tensor = onnx.numpy_helper.from_array(np.zeros(4, np.float32), "secret")
    onnx.external_data_helper.set_external_data(tensor, "weights.bin")
    tensor.ClearField("raw_data")
    return helper.make_node("Constant", [], ["inner"], value=tensor)


@pytest.mark.parametrize("batch_size", ["batch", 1])
def test_frames_are_normalized_and_feature_maps_are_averaged(batch_size):
    model = build_model(input_shape=(batch_size, 3, 8, 8), image_mean="0.1,0.2,0.3", image_std="0.5,1,2")
    patches = ((FRAMES / 255 - [0.1, 0.2, 0.3]) / [0.5, 1, 2]).reshape(11, 4, 2, 4, 2, 3)
    expected = np.einsum("fyixjc,ocij->fyxo", patches, KERNEL)
    np.testing.assert_allclose(embed_frames(model), expected, atol=1e-4)
    np.testing.assert_allclose(embed_frames(model, 2), expected.reshape(11, 2, 2, 2, 2, 24).mean((2, 4)), atol=1e-4)


def test_tokens_after_a_class_token_and_vectors_are_read_as_grids():
    tokens = build_model(
        helper.make_node("Reshape", ["maps", "shape"], ["columns"]),
        helper.make_node("Transpose", ["columns"], ["patches"], perm=[0, 2, 1]),
        helper.make_node("Pad", ["patches", "padding"], ["output"]),
        constants={"shape": np.array([0, 24, 16]), "padding": np.array([0, 1, 0, 0, 0, 0])},
    )
    vectors = build_model(helper.make_node("ReduceMean", ["maps"], ["output"], axes=[2, 3], keepdims=0))
    np.testing.assert_allclose(embed_frames(tokens), embed_frames(build_model()), atol=1e-4)
    np.testing.assert_allclose(embed_frames(vectors), embed_frames(build_model(), 1), atol=1e-4)


@pytest.mark.parametrize("is_in_subgraph", [False, True])
@pytest.mark.parametrize(
    ("node", "message"),
    [
        (helper.make_node("Gelu", ["maps"], ["inner"], domain="com.microsoft"), "custom operator 'com.microsoft.Gelu'"),
        (helper.make_node("Affine", ["maps"], ["inner"], alpha=1.0, beta=1.0), "custom operator 'Affine'"),
        (helper.make_node("RandomUniformLike", ["maps"], ["inner"]), "no loop or random value"),
        (build_external_constant(), "'secret' is in an external file"),
    ],
)
def test_unsafe_graph_is_refused(node, message, is_in_subgraph):
    with pytest.raises(EncoderError, match=message):
        embed_frames(build_model(*wrap_in_branch(node)) if is_in_subgraph else build_model(node))


def test_dropout_in_training_mode_is_not_random():
    def build_constant(name, data_type, value):
        return helper.make_node("Constant", [], [name], value=helper.make_tensor(name, data_type, [], [value]))

    constants = (
        build_constant("ratio", onnx.TensorProto.FLOAT, 0.5),
        build_constant("is_training", onnx.TensorProto.BOOL, True),
    )
    model = build_model(*constants, helper.make_node("Dropout", ["maps", "ratio", "is_training"], ["inner"]))
    expected = embed_frames(build_model(helper.make_node("Identity", ["maps"], ["inner"])))
    np.testing.assert_array_equal(embed_frames(model), expected)


@pytest.mark.parametrize(
    ("model", "message"),
    [
        (build_model(input_shape=(4, 3, 8, 8)), r"expected one of float \(batch, 3"),
        (build_model(input_type=onnx.TensorProto.UINT8), "cannot load the encoder"),
        (build_model(input_shape=(1, 3, 16, 16)), "fails on an input of shape"),
        (build_model(image_std="0.5"), "expected 3 numbers each"),
        (build_model(helper.make_node("Sqrt", ["maps"], ["output"])), "NaN or infinity"),
    ],
)
def test_model_that_is_no_image_encoder_is_refused(model, message):
    with pytest.raises(EncoderError, match=message):
        embed_frames(model)


def test_site_refuses_a_pool_whose_encoder_has_a_custom_operator(tmp_path):
    logs = open_logs(write_logs(tmp_path / "logs"), options := LogOptions(camera="top", frame_size=(6, 10)))
    _, stem, _ = read_public_data(logs, MODEL_PRESETS["small"], None, FrameEncoder(build_model().SerializeToString()))
    custom = build_model(helper.make_node("Gelu", ["maps"], ["output"], domain="com.microsoft")).SerializeToString()
    stem = type(stem).from_tensors(stem.to_tensors() | {"stem.encoder_model": np.frombuffer(custom, np.uint8)})
    with pytest.raises(EncoderError, match="custom operator"):
        SiteLogs(tmp_path, SiteSettings(logs.path, logs=options)).select_stem(stem)


def test_pool_init_names_what_is_wrong_with_the_encoder(tmp_path):
    (path := tmp_path / "encoder.onnx").write_text("<html>Not found</html>")
    arguments = (
        "pool",
        "init",
        tmp_path / "pool",
        "--encoder",
        path,
        "--config",
        (config_path := tmp_path / "pool.toml"),
    )
    for text, error_type, message in (
        ("", ConfigError, "encoder is set, but public_logs is not"),
        ("public_logs = 'logs'\nformat_version = 2", ConfigError, "creates only pools of version 5"),
        ("public_logs = 'logs'", EncoderError, r"encoder\.onnx: the encoder is not an ONNX model"),
    ):
        config_path.write_text(text)
        with pytest.raises(error_type, match=message):
            invoke_command(*arguments)


def convert_downloaded_model(directory, *options):
    try:
        invoke_command("model", "encoder", path := directory / "encoder.onnx", *options)
    except EncoderError as error:
        if "cannot be downloaded" not in str(error):
            raise
        pytest.skip(str(error))
    return path


def test_downloaded_resnet_recognizes_a_photograph(tmp_path):
    path = convert_downloaded_model(tmp_path, "--stages", 4)
    from huggingface_hub import hf_hub_download

    weights = safetensors.numpy.load_file(hf_hub_download("timm/resnet18.a1_in1k", "model.safetensors"))
    photograph = np.asarray(Image.open(cbook.get_sample_data("grace_hopper.jpg", asfileobj=False)))
    embedding = FrameEncoder.from_file(path).embed_frames(resize_frames(photograph, 224, 224)[None], 1)
    scores = weights["fc.weight"] @ embedding.ravel() + weights["fc.bias"]
    assert scores.argmax() in (457, 652, 834)  # Bow tie, military uniform and suit, of 1,000 classes.


async def test_pool_with_an_encoder_trains_replays_and_exports_after_a_restore(tmp_path, monkeypatch):
    encoder = build_model(helper.make_node("Tanh", ["maps"], ["output"]), image_std="2,2,2").SerializeToString()
    (tmp_path / "encoder.onnx").write_bytes(encoder)
    write_logs(tmp_path / "public", range(32))
    write_logs(tmp_path / "validation", range(50, 54))
    write_logs(tmp_path / "logs/north", range(100, 124))
    (tmp_path / "pool.toml").write_text(POOL_CONFIGURATION)
    options = "--encoder", tmp_path / "encoder.onnx", "--validation-logs", tmp_path / "validation", "--quorum", 1
    await run_command("pool", "init", tmp_path / "pool", "--config", tmp_path / "pool.toml", *options)
    (tmp_path / "encoder.onnx").unlink()

    site_environment, credentials = dict(os.environ), ("--credentials", tmp_path / "pool/admin")
    (tmp_path / "absent").mkdir()
    for name in ("onnx", "onnxruntime"):  # The nodes and the offline replay must work without these packages.
        (tmp_path / f"absent/{name}.py").write_text(f"raise ModuleNotFoundError(name='{name}')")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "absent"), prepend=os.pathsep)

    async def run_process(*arguments, environment=None):
        command = [sys.executable, "-m", "coframe", *map(str, arguments)]
        await asyncio.to_thread(subprocess.run, command, env=environment, check=True, timeout=300)

    async with LocalCluster(tmp_path / "pool"):
        await run_command("pool", "enroll", "north", *credentials, "--output-directory", tmp_path / "invitations")
        with monkeypatch.context() as patch:  # The site's encoder process needs the packages.
            patch.setenv("PYTHONPATH", site_environment.get("PYTHONPATH", ""))
            await join_site(tmp_path, "north")
        await run_process("site", "run", "-d", tmp_path / "north", "--rounds", 2, environment=site_environment)
        await run_command("pool", "export", tmp_path / "bundle", *credentials)
        await run_command("pool", "backup", tmp_path / "backup", *credentials)
    await run_process("replay", tmp_path / "bundle")
    await run_process("model", "export", tmp_path / "model.safetensors", "--bundle", tmp_path / "bundle")
    await run_command("pool", "restore", tmp_path / "backup", tmp_path / "pool", "--output-directory", tmp_path / "new")
    async with LocalCluster(tmp_path / "new"), PoolClient(load_credentials(tmp_path / "pool/admin")) as client:
        config, _ = await PoolCache().get_current_config(client)
        stem = decode_assets(await client.download_blob(config.assets)).stem
    assert stem.encoder.model.content == encoder

    model, episode = WorldModel.load(tmp_path / "model.safetensors"), create_episode(1000)
    inputs = [episode["top"], episode["wrist"]], episode["observation.state"]
    assert int(model.metadata["revision"]) >= 1
    expected_features = stem.compute_frame_features(*inputs) / BIAS_INPUT
    np.testing.assert_allclose(model.compute_features(*inputs), expected_features, atol=2 / BIAS_INPUT)
    latents = model.encode_frames(*inputs)[::3]
    predictions = model.predict_step(latents[:-1], episode["action"][:-3:3])
    assert np.square(predictions - latents[1:]).sum() < 0.5 * np.square(latents[:-1] - latents[1:]).sum()


def build_tiling_model(repeat_count):
    """Its output is small, and its intermediate tensor has 1,536 * repeat_count**2 bytes."""
    nodes = (
        helper.make_node("Tile", ["maps", "repeats"], ["tiles"]),
        helper.make_node("GlobalMaxPool", ["tiles"], ["out"]),
    )
    return build_model(*nodes, constants={"repeats": np.array([1, 1, repeat_count, repeat_count])}).SerializeToString()


def test_encoder_with_a_tensor_of_a_terabyte_is_refused_before_it_runs():
    with pytest.raises(EncoderError, match="the encoder fails on an input"):
        IsolatedEncoder(build_tiling_model(1 << 15), (8, 8)).load()


def test_site_refuses_an_encoder_above_its_memory_limit(tmp_path, monkeypatch):
    monkeypatch.setattr(encoder_process, "_compute_memory_limit", lambda: 1 << 30)
    logs = open_logs(write_logs(tmp_path / "logs"), options := LogOptions(camera="top", frame_size=(8, 8)))
    _, stem, _ = read_public_data(logs, MODEL_PRESETS["small"], None, FrameEncoder(build_tiling_model(1)))
    with closing(SiteLogs(tmp_path, SiteSettings(logs.path, logs=options))) as site_logs:
        assert len(site_logs.select_stem(stem).sample_transitions(8, b"")) == 8
        content = np.frombuffer(build_tiling_model(900), np.uint8)
        with pytest.raises(EncoderError, match="a site allows it 1,024 MiB of memory"):
            site_logs.select_stem(type(stem).from_tensors(stem.to_tensors() | {"stem.encoder_model": content}))


@pytest.mark.parametrize(("signal_number", "message"), [(signal.SIGSTOP, "timed out"), (signal.SIGKILL, "exited")])
def test_encoder_process_that_hangs_or_crashes_is_replaced(monkeypatch, signal_number, message):
    encoder, expected = IsolatedEncoder(build_model().SerializeToString(), (8, 8)), embed_frames(build_model())
    process = encoder._ensure_process()
    process._process.send_signal(signal_number)
    with monkeypatch.context() as patch, pytest.raises(EncoderError, match=message):
        patch.setattr(encoder_process, "ENCODER_TIMEOUT_S", 1 if signal_number == signal.SIGSTOP else 300)
        process.send_request(FRAMES, 4)
    assert not process.is_running
    with ThreadPoolExecutor(4) as executor:
        for result in executor.map(encoder.embed_frames, [np.tile(FRAMES, (4, 1, 1, 1))] * 8, [4] * 8):
            np.testing.assert_array_equal(result, np.tile(expected, (4, 1, 1, 1)))
    child = encoder._ensure_process()._process
    del encoder
    assert child.returncode is not None


def test_rescans_and_failed_indexing_use_one_encoder_process(tmp_path):
    logs = open_logs(write_logs(tmp_path / "logs"), options := LogOptions(camera="top", frame_size=(8, 8)))
    _, stem, _ = read_public_data(logs, MODEL_PRESETS["small"], None, FrameEncoder(build_tiling_model(1)))
    earlier_children, references = set(psutil.Process().children()), []
    with closing(SiteLogs(tmp_path, SiteSettings(logs.path, logs=options, rescan_interval_h=0))) as site_logs:
        for _ in range(2):
            references.append(site_logs.select_stem(type(stem).from_tensors(stem.to_tensors())))
            site_logs.rescan_if_due()
        logs.path.rename(tmp_path / "unmounted")
        for call in (site_logs.rescan_if_due, lambda: site_logs.select_stem(stem)):
            with pytest.raises(LogError) as error:
                call()
            references.append(error)
        assert len(set(psutil.Process().children()) - earlier_children) == 1


def test_process_that_fails_to_load_the_encoder_is_stopped():
    earlier_children = set(psutil.Process().children())
    with pytest.raises(EncoderError) as error:
        IsolatedEncoder(b"not a model", (8, 8)).load()
    assert error.traceback and set(psutil.Process().children()) <= earlier_children


# The first 2 channels of the 3 x 4 patch tokens that `transformers` computes: benchmarks/model/dinov2_reference.py.
DINOV2_TOKENS = [
    [[-0.014, -0.287], [-0.227, 0.503], [0.179, 1.698], [-0.522, 3.509]],
    [[0.845, 2.775], [-0.701, 1.306], [-0.379, 2.726], [-1.545, 5.055]],
    [[0.568, 0.626], [-0.751, -0.616], [-1.564, -0.735], [-1.666, 2.676]],
]


def test_downloaded_dinov2_gives_the_tokens_of_its_reference_implementation(tmp_path):
    path = convert_downloaded_model(tmp_path, "--model", "facebook/dinov2-small")
    rows, columns, channels = np.indices((42, 56, 3))
    frames = ((rows * columns + 80 * channels) % 256).astype(np.uint8)[None]
    tokens = FrameEncoder.from_file(path).embed_frames(frames, 4)
    assert tokens.shape == (1, 3, 4, 384)
    np.testing.assert_allclose(tokens[0, ..., :2], DINOV2_TOKENS, atol=0.002)
    full_size = path.stat().st_size
    convert_downloaded_model(tmp_path, "--model", "facebook/dinov2-small", "--stages", 1)
    assert path.stat().st_size < full_size / 3


@pytest.mark.parametrize(
    ("config", "message"),
    [
        ('{"model_type": "bert"}', "has the model_type 'bert', expected a ResNet of timm or a DINOv2 model"),
        ('{"model_type": "dinov2"}', "missing required field `num_hidden_layers`"),
        ('{"model_type": "dinov2", "num_hidden_layers": 2, "num_attention_heads": 2}', "no tensor 'embeddings.cls"),
    ],
)
def test_other_model_is_not_converted(tmp_path, config, message):
    (tmp_path / "config.json").write_text(config)
    (tmp_path / "preprocessor_config.json").write_text('{"image_mean": [0, 0, 0], "image_std": [1, 1, 1]}')
    safetensors.numpy.save_file({"weight": KERNEL}, tmp_path / "model.safetensors")
    with pytest.raises(EncoderError, match=message):
        invoke_command("model", "encoder", tmp_path / "encoder.onnx", "--model", tmp_path)
