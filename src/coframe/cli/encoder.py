"""``coframe model encoder``."""

import re
from pathlib import Path

import click
import msgspec
import safetensors.numpy

from coframe.cli.output import print_json, reserve_standard_output
from coframe.model.frame_encoder import INSTALLATION_ADVICE, EncoderError, FrameEncoder
from coframe.protocol.encoding import hash_bytes
from coframe.storage.output_files import check_output_file, write_output_file

MAX_METADATA_TIMEOUT_S = 86_400  # The hub's client passes it to epoll, which refuses more than 24 days.
# Variants such as resnet50d and resnext50 have other layers under the same names.
_ARCHITECTURES = tuple(f"resnet{depth}" for depth in (18, 34, 50, 101, 152))


class _Preprocessing(msgspec.Struct):
    mean: tuple[float, float, float]
    std: tuple[float, float, float]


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


def write_encoder(output_path: Path, model: str, stage_count: int, as_json: bool) -> None:
    try:
        from coframe.model.resnet import PRODUCER_NAME, build_resnet_encoder

        signature = re.compile(rb"\x08.\x12." + PRODUCER_NAME.encode(), re.DOTALL)  # An ONNX file's first two fields.
        check_output_file(output_path, signature)
        config = msgspec.json.decode(_read_model_file(model, "config.json"), type=_TimmConfig)
        if config.architecture not in _ARCHITECTURES:
            raise EncoderError(f"{model} is a {config.architecture}, expected one of {', '.join(_ARCHITECTURES)}")
        weights = safetensors.numpy.load(_read_model_file(model, "model.safetensors"))
    except ModuleNotFoundError as error:
        raise EncoderError(f"this command needs the package {error.name}; {INSTALLATION_ADVICE}") from error
    except (msgspec.DecodeError, safetensors.SafetensorError) as error:
        raise EncoderError(f"{model} is not a ResNet of timm, such as timm/resnet18.a1_in1k: {error}") from error
    content = build_resnet_encoder(weights, stage_count, config.pretrained_cfg.mean, config.pretrained_cfg.std)
    FrameEncoder(content).load()
    write_output_file(output_path, content, signature, 0o644)
    reserve_standard_output(output_path)
    if as_json:
        print_json({"path": output_path, "size": len(content), "hash": hash_bytes(content)})
    else:
        click.echo(f"Wrote {stage_count} stages of {model} to {output_path} ({len(content):,} bytes).")
