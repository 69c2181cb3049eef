"""Create what a new pool starts from: pre-trained weights, public assets and calibrated gates."""

import os
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import safetensors.numpy
from msgspec.structs import replace
from numpy.typing import NDArray

from coframe.aggregation.assets import PROBE_COUNT, PoolAssets, encode_assets, encode_withheld_episodes
from coframe.aggregation.config import check_withheld_episodes
from coframe.aggregation.definition import PoolDefinition
from coframe.aggregation.networks import embed_probes
from coframe.concurrency.resources import count_available_cores, get_available_memory
from coframe.formats import get_round_format
from coframe.model.data import Episodes, EpisodeSource, compute_mean_frame
from coframe.model.imported_model import ImportedModel
from coframe.model.layout import get_parameter_count, initialize_weights, split_layers
from coframe.model.stem import Stem
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.model.widening import widen_weights
from coframe.protocol.audit_policy import AUDIT_POLICY_TYPES
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.encoding import (
    FORMAT_VERSION,
    RoundVersion,
    decode_message,
    derive_bytes,
    encode_message,
    hash_bytes,
)
from coframe.protocol.errors import CoframeError
from coframe.protocol.model_config import Architecture, ModelConfig, Recipe
from coframe.protocol.pool_config import PoolConfig, RoundPolicy
from coframe.simulation.calibration import (
    CalibrationError,
    StageCallback,
    calibrate_gates,
    choose_calibration_size,
    create_open_gates,
    estimate_calibration_memory,
)
from coframe.simulation.public_data import (
    MAX_VALIDATION_EPISODE_COUNT,
    MAX_WITHHELD_EPISODE_COUNT,
    PublicData,
    generate_public_split,
    split_public_data,
    thin_episodes,
)
from coframe.storage.files import lock_file, write_file_atomically

# Budgets count parameters times training steps.
_PRETRAINING_BUDGET = 4 * 10**9
_MAX_PRETRAINING_STEPS = 2000
_MIN_PRETRAINING_STEPS = 128  # A model for which the budget allows fewer is pre-trained narrow, and then widened.
_NARROW_HIDDEN_WIDTH, _NARROW_DECODER_WIDTH = 256, 512
_MAX_PRETRAINING_EPOCHS = 24  # With 250 epochs of a few real episodes, the genesis was five times worse than no change.
_MIN_IMPROVEMENT = 0.002  # Rounding alone changes the ratio by less.
_CONVERGED_RATIO = 0.1  # Public data that the model predicts this well has little left to teach it.
_SUFFICIENT_WINDOW_COUNT = 1024  # With fewer public windows, a failed calibration says nothing about the recipe.
_CACHE_SOURCES = (
    "model/*.py",
    "audit/ranges.py",
    "audit/scaling.py",
    "alignment/*.py",
    "aggregation/**/*.py",
    "formats/**/*.py",
    *(f"protocol/{name}.py" for name in ("audit_policy", "gate_config", "model_config", "pool_config")),
    *(f"simulation/{name}.py" for name in ("calibration", "federation", "genesis", "public_data", "warehouse")),
)

Tensors = dict[str, NDArray[Any]]


class _Request(NamedTuple):
    model: ModelConfig
    recipe: Recipe
    seed: int
    public: PublicData | None
    progress: StageCallback
    thread_count: int
    format_version: RoundVersion
    imported: ImportedModel | None


def get_cache_directory() -> Path:
    """Return the user's cache of pool definitions, for simulations and tests."""
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "coframe"


def create_open_config(
    model: ModelConfig,
    recipe: Recipe,
    assets_bytes: bytes = b"",
    format_version: RoundVersion = FORMAT_VERSION,
    site_count: int = 1,
) -> PoolConfig:
    """Return a configuration before calibration: gates without limits, and a quorum of 1.

    An architecture, a delta encoding or a rounding step that is UNSET takes its default for ``site_count`` sites.
    """
    try:
        model = replace(model, architecture=model.architecture or Architecture())
    except ValueError as error:
        raise CoframeError(f"invalid model: {error}") from error
    warmup_steps = get_round_format(format_version).audit.warmup_steps
    recipe = replace(recipe, delta_encoding=recipe.delta_encoding or "compact", warmup_steps=warmup_steps)
    quarters = recipe.rounding_quarters or get_round_format(format_version).combining.choose_rounding_quarters(
        model, site_count
    )
    recipe = replace(recipe, rounding_quarters=quarters)
    assets, gates = describe_blob(BlobKind.RECORD, 0, assets_bytes), create_open_gates(model, recipe, format_version)
    config = PoolConfig(
        model,
        recipe,
        AUDIT_POLICY_TYPES[format_version](),
        gates,
        RoundPolicy(quorum=1),
        assets,
        format_version,
        delta_access="restricted",
    )
    return replace(config, audit=get_round_format(format_version).audit.scale_policy(config))


def _create_narrow_model(model: ModelConfig) -> ModelConfig:
    architecture = model.get_architecture()
    architecture = replace(
        architecture,
        predictor_width=min(architecture.predictor_width or model.hidden_width, _NARROW_HIDDEN_WIDTH),
        decoder_width=min(architecture.decoder_width or model.hidden_width, _NARROW_DECODER_WIDTH),
    )
    return replace(model, hidden_width=min(model.hidden_width, _NARROW_HIDDEN_WIDTH), architecture=architecture)


def pretrain_genesis(
    model: ModelConfig, episodes: Episodes, seed: int, thread_count: int, progress: StageCallback
) -> NDArray[np.int32]:
    if _PRETRAINING_BUDGET // get_parameter_count(model) >= _MIN_PRETRAINING_STEPS:
        return _pretrain_weights(model, episodes, seed, thread_count, progress)
    narrow_model = _create_narrow_model(model)
    return widen_weights(
        narrow_model, _pretrain_weights(narrow_model, episodes, seed, thread_count, progress), model, seed
    )


def _pretrain_weights(
    model: ModelConfig, episodes: Episodes, seed: int, thread_count: int, progress: StageCallback
) -> NDArray[np.int32]:
    """Train from random weights with the default recipe, for as many steps as the budget and the episodes allow."""
    epoch_limit = _MAX_PRETRAINING_EPOCHS * episodes.transition_count // BATCH_SIZE
    step_count = min(_MAX_PRETRAINING_STEPS, _PRETRAINING_BUDGET // get_parameter_count(model), epoch_limit)
    recipe = Recipe(local_steps=min(step_count, Recipe().local_steps))
    segment_count = step_count // recipe.local_steps
    weights = initialize_weights(model, seed)
    for index in range(segment_count):
        progress("Pre-training", index, segment_count)
        batch_seed = derive_bytes("genesis batches", f"{seed} {index}".encode())
        transitions = EpisodeSource(episodes).sample_transitions(recipe.local_steps * BATCH_SIZE, batch_seed)
        weights = train(model, recipe, weights, transitions, thread_count=thread_count)
    progress("Pre-training", segment_count, segment_count)
    return weights


def build_assets(
    model: ModelConfig, stem: Stem, validation: Episodes, genesis: NDArray[np.int32], probe_count: int = PROBE_COUNT
) -> PoolAssets:
    frames = validation.frame_features.reshape(-1, model.feature_width)
    probes = frames[np.linspace(0, len(frames) - 1, probe_count, dtype=np.int64)]
    return PoolAssets(stem, probes, embed_probes(model, probes, split_layers(model, genesis)), validation)


def build_withheld_blob(model: ModelConfig, episodes: Episodes) -> bytes:
    check_withheld_episodes(model, episodes)
    return encode_withheld_episodes(thin_episodes(episodes, MAX_WITHHELD_EPISODE_COUNT))


def check_calibration_memory(weight_count: int) -> None:
    if (required := estimate_calibration_memory(weight_count)) > (available := get_available_memory()):
        raise CoframeError(
            f"the model has {weight_count:,} weights, whose calibration needs about {required / 1e9:.1f} GB of memory, "
            f"but {available / 1e9:.1f} GB are available; reduce the widths or depths in [model]"
        )


def _compute_tensors(request: _Request) -> Tensors:
    model, recipe, seed, public, progress, thread_count, format_version, imported = request
    check_calibration_memory(get_parameter_count(model))
    site_count, round_count = choose_calibration_size(create_open_config(model, recipe, format_version=format_version))
    progress("Preparing public episodes", 0, 1)
    split = split_public_data(public, site_count) if public else generate_public_split(model, site_count)
    progress("Preparing public episodes", 1, 1)
    if imported is None:
        genesis = pretrain_genesis(model, split.pretraining, seed, thread_count, progress)
    else:
        genesis = imported.compute_weights(model, compute_mean_frame(split.validation.frame_features), seed)
    probe_count = get_round_format(format_version).combining.get_probe_count(model)
    assets_bytes = encode_assets(build_assets(model, split.stem, split.validation, genesis, probe_count))
    definition = PoolDefinition(create_open_config(model, recipe, assets_bytes, format_version), assets_bytes, genesis)
    gates, *ratios = calibrate_gates(definition, split.sites, round_count, seed, thread_count, progress)
    return {
        "genesis": definition.genesis_weights,
        "assets": np.frombuffer(definition.assets_bytes, np.uint8),
        "config": np.frombuffer(encode_message(replace(definition.config, gates=gates)), np.uint8),
        "withheld": np.frombuffer(encode_withheld_episodes(split.withheld), np.uint8),
        "ratios": np.array(ratios),
    }


def _derive_cache_key(request: _Request) -> str:
    """Hash the arguments, and the code that the result depends on."""
    package = Path(__file__).parent.parent
    sources = sorted(path for pattern in _CACHE_SOURCES for path in package.glob(pattern))
    parts = [
        encode_message([request.model, request.recipe, request.format_version, str(request.seed)]),
        *map(Path.read_bytes, sources),
    ]
    if request.public:
        stem, episodes = request.public
        arrays = [*stem.to_tensors().values(), episodes.frame_features, episodes.action_features]
        parts += [f"{array.shape} {hash_bytes(array.tobytes())}".encode() for array in arrays]
    return derive_bytes("pool definition cache", *parts).hex()


def _load_or_compute(path: Path, compute: Callable[[], Tensors]) -> Tensors:
    path.parent.mkdir(parents=True, exist_ok=True)
    with lock_file(path.with_suffix(".lock")):  # Parallel callers wait for one computation.
        if not path.exists():
            write_file_atomically(path, safetensors.numpy.save(compute()))
    return safetensors.numpy.load_file(path)


def _count_sufficient_windows(stem: Stem) -> int:
    """A model step spans ``frame_stride`` frames, so that many consecutive windows are nearly equal."""
    return min(_SUFFICIENT_WINDOW_COUNT * stem.frame_stride, MAX_VALIDATION_EPISODE_COUNT // 2)


def create_pool_definition(
    model: ModelConfig,
    recipe: Recipe,
    round_policy: RoundPolicy,
    seed: int,
    public: PublicData | None = None,
    progress: StageCallback | None = None,
    *,
    thread_count: int | None = None,
    cache_directory: Path | None = None,
    require_improvement: bool = True,
    format_version: RoundVersion = FORMAT_VERSION,
    withheld: Episodes | None = None,
    site_count: int = 0,
    imported: ImportedModel | None = None,
) -> PoolDefinition:
    """Pre-train a genesis and calibrate the gates on ``public``, or on synthetic warehouses if it is None.

    Raises ``CalibrationError`` if the simulated pool does not improve. Speed benchmarks, whose sites train too few
    steps to learn, pass ``require_improvement=False``. The result does not depend on ``thread_count``.
    ``withheld`` chooses the best revision, in place of the part of ``public`` that the pool does not publish.
    ``imported`` replaces the pre-training. It has the stem of ``public``, and need not improve on that data.
    """
    withholds_episodes = get_round_format(format_version).combining.withholds_episodes
    if withheld is not None and not withholds_episodes:
        raise CoframeError(f"format version {format_version} has no withheld validation episodes, expected 3 or later")
    requested = create_open_config(model, recipe, b"", format_version, max(site_count, round_policy.quorum))
    request = _Request(
        requested.model,
        requested.recipe,
        seed,
        public,
        progress or (lambda *_: None),
        thread_count or count_available_cores(),
        format_version,
        imported,
    )
    if cache_directory is None or imported is not None:
        tensors = _compute_tensors(request)
    else:
        path = cache_directory / f"{_derive_cache_key(request)}.safetensors"
        tensors = _load_or_compute(path, lambda: _compute_tensors(request))
    before, after = tensors["ratios"]
    if require_improvement and imported is None and after > max(before * (1 - _MIN_IMPROVEMENT), _CONVERGED_RATIO):
        cause = (
            f"the recipe (local_steps {recipe.local_steps}, step_size {recipe.step_size}) does not improve the model"
        )
        if public and public.episodes.episode_count < (expected := _count_sufficient_windows(public.stem)):
            cause = (
                f"too few public episodes ({public.episodes.episode_count} windows; add recordings, for {expected} or "
                "more) to calibrate the pool"
            )
        raise CalibrationError(
            f"{cause}: simulated honest sites took the 1-step validation ratio from {before:.4f} to {after:.4f}, "
            f"expected a decrease of at least {_MIN_IMPROVEMENT:.1%}"
        )
    config = replace(decode_message(tensors["config"].tobytes(), PoolConfig), rounds=round_policy)
    withheld_bytes = None
    if withholds_episodes:
        withheld_bytes = (
            tensors["withheld"].tobytes() if withheld is None else build_withheld_blob(config.model, withheld)
        )
        config = replace(config, withheld=describe_blob(BlobKind.RECORD, 0, withheld_bytes))
    return PoolDefinition(config, tensors["assets"].tobytes(), tensors["genesis"], withheld_bytes)
