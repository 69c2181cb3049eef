"""``coframe model encoder``."""

import re
from pathlib import Path
from typing import Any

import click
import msgspec
import safetensors.numpy
from numpy.typing import NDArray

from coframe.cli.output import print_json, reserve_standard_output
from coframe.model.frame_encoder import INSTALLATION_ADVICE, EncoderError, FrameEncoder
from coframe.protocol.encoding import hash_bytes
from coframe.storage.output_files import check_output_file, write_output_file

MAX_METADATA_TIMEOUT_S = 86_400  # The hub's client passes it to epoll, which refuses more than 24 days.
# Variants such as resnet50d and resnext50 have other layers under the same names.
_ARCHITECTURES = tuple(f"resnet{depth}" for depth in (18, 34, 50, 101, 152))
_SIGNATURE = re.compile(rb"\x08.\x12.coframe \w+ encoder", re.DOTALL)  # An ONNX file's first two fields.
_EXPECTED_MODELS = "a ResNet of timm or a DINOv2 model, such as timm/resnet18.a1_in1k or facebook/dinov2-small"
_DEFAULT_RESNET_STAGE_COUNT = 3  # The last stage locates objects worse.


class _Preprocessing(msgspec.Struct):
    mean: tuple[float, float, float]
    std: tuple[float, float, float]


class _ImageProcessorConfig(msgspec.Struct):
    image_mean: tuple[float, float, float]
    image_std: tuple[float, float, float]


class _TransformersConfig(msgspec.Struct):
    model_type: str | None = None  # A model of timm has none.


class _TimmConfig(msgspec.Struct):
    architecture: str
    pretrained_cfg: _Preprocessing


def _read_model_file(model: str, name: str) -> bytes:
    from huggingface_hub import constants, hf_hub_download

    if Path(model).is_dir():
        return Path(model, name).read_bytes()
    constants.HF_HUB_ETAG_TIMEOUT = min(constants.HF_HUB_ETAG_TIMEOUT, MAX_METADATA_TIMEOUT_S)
    try:
        return Path(hf_hub_download(model, name)).read_bytes()
    except Exception as error:  # The client passes on the errors of its HTTP library.
        raise EncoderError(f"{model} is not a directory, and its {name} cannot be downloaded: {error}") from error


def _read_weights(model: str) -> dict[str, NDArray[Any]]:
    return safetensors.numpy.load(_read_model_file(model, "model.safetensors"))


def _convert_model(model: str, stage_count: int | None) -> tuple[bytes, int]:
    """Return the ONNX file and its stage count."""
    from coframe.model import dinov2, resnet

    config = _read_model_file(model, "config.json")
    model_type = msgspec.json.decode(config, type=_TransformersConfig).model_type
    if model_type == "dinov2":
        transformer = msgspec.json.decode(config, type=dinov2.Dinov2Config)
        processor = msgspec.json.decode(_read_model_file(model, "preprocessor_config.json"), type=_ImageProcessorConfig)
        stage_count, statistics = stage_count or dinov2.STAGE_COUNT, (processor.image_mean, processor.image_std)
        return dinov2.build_dinov2_encoder(_read_weights(model), transformer, stage_count, *statistics), stage_count
    if model_type is not None:
        raise EncoderError(f"{model} has the model_type {model_type!r}, expected {_EXPECTED_MODELS}")
    timm = msgspec.json.decode(config, type=_TimmConfig)
    if timm.architecture not in _ARCHITECTURES:
        raise EncoderError(f"{model} is a {timm.architecture}, expected one of {', '.join(_ARCHITECTURES)}")
    stage_count, statistics = (
        stage_count or _DEFAULT_RESNET_STAGE_COUNT,
        (timm.pretrained_cfg.mean, timm.pretrained_cfg.std),
    )
    return resnet.build_resnet_encoder(_read_weights(model), stage_count, *statistics), stage_count


def write_encoder(output_path: Path, model: str, stage_count: int | None, as_json: bool) -> None:
    check_output_file(output_path, _SIGNATURE)
    try:
        content, stage_count = _convert_model(model, stage_count)
    except ModuleNotFoundError as error:
        raise EncoderError(f"this command needs the package {error.name}; {INSTALLATION_ADVICE}") from error
    except (msgspec.DecodeError, safetensors.SafetensorError) as error:
        raise EncoderError(f"{model} is not {_EXPECTED_MODELS}: {error}") from error
    FrameEncoder(content).load()
    write_output_file(output_path, content, _SIGNATURE, 0o644)
    reserve_standard_output(output_path)
    if as_json:
        print_json({"path": output_path, "size": len(content), "hash": hash_bytes(content)})
    else:
        click.echo(f"Wrote {stage_count} stages of {model} to {output_path} ({len(content):,} bytes).")
