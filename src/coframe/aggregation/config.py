"""The probes, the gate configuration and the withheld episodes that format versions 3 to 5 share."""

import dataclasses

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from coframe.aggregation.assets import PROBE_COUNT, PoolAssets
from coframe.aggregation.huffman_update import MAX_UPDATE_BITS
from coframe.aggregation.validation import HORIZON
from coframe.model.data import Episodes
from coframe.model.layout import get_parameter_count
from coframe.model.rounding import COARSE_STEP_QUARTERS
from coframe.protocol.config_files import ConfigError
from coframe.protocol.gate_config import Q16_ONE, CoalitionPolicy, GateConfig, IncreaseGate
from coframe.protocol.model_config import ModelConfig

LARGE_POOL_SITE_COUNT = 100
LARGE_POOL_STEP_QUARTERS = 16
DEFAULT_MOMENTUM = Q16_ONE // 2
ADDED_GATE_FIELDS = ("momentum", "contraction", "coalitions")
MIN_WITHHELD_EPISODE_COUNT = 8
_LARGE_MODEL_PROBES_PER_LATENT, _LARGE_MODEL_WEIGHT_COUNT = 2, 1 << 21
# Parameters times rollouts. Their sampling noise was the main cause of changes in an honest site's weight.
_ROLLOUT_BUDGET = 250 * 10**6
_MIN_CONTRACTION = Q16_ONE // 100


def _is_large(model: ModelConfig) -> bool:
    return get_parameter_count(model) >= _LARGE_MODEL_WEIGHT_COUNT


def get_probe_count(model: ModelConfig) -> int:
    """A node recomputes every probe of every delta, so a large model has fewer."""
    return _LARGE_MODEL_PROBES_PER_LATENT * model.get_latent_width() if _is_large(model) else PROBE_COUNT


def choose_rounding_quarters(model: ModelConfig, site_count: int) -> int:
    """A large pool's step saves over a fifth of the payload, and its noise averages out over the sites.

    A larger step rounds so many values to zero that it biases the mean; see journal/upload-rounding.md.
    """
    is_large_pool = _is_large(model) and site_count >= LARGE_POOL_SITE_COUNT
    return LARGE_POOL_STEP_QUARTERS if is_large_pool else COARSE_STEP_QUARTERS


def convert_assets(model: ModelConfig, assets: PoolAssets) -> PoolAssets:
    """Return version 2 ``assets`` with evenly spaced probes in version 3's number."""
    rows = np.arange(0, len(assets.probes), len(assets.probes) // get_probe_count(model))
    return dataclasses.replace(assets, probes=assets.probes[rows], genesis_embeddings=assets.genesis_embeddings[rows])


def convert_gates(model: ModelConfig, gates: GateConfig) -> GateConfig:
    """Return version 2 ``gates`` as those of version 3. The calibrated limits keep their meaning."""
    contraction = max(gates.weight_decay, _MIN_CONTRACTION)
    return replace(
        gates,
        rollout_count=max(
            gates.rollout_count, min(gates.validation_count, _ROLLOUT_BUDGET // get_parameter_count(model))
        ),
        update_bits=2 if _is_large(model) else 4,  # A small model is more sensitive to rounding, and cheap to send.
        checked_probe_count=UNSET,
        momentum=DEFAULT_MOMENTUM,
        contraction=IncreaseGate(contraction, contraction // 3),
        coalitions=CoalitionPolicy(),
    )


def check_gates(gates: GateConfig) -> None:
    if gates.checked_probe_count is not UNSET:
        raise ConfigError("gates.checked_probe_count is set, but format version 3 recomputes every probe")
    if gates.update_bits > MAX_UPDATE_BITS:
        raise ConfigError(f"gates.update_bits is {gates.update_bits}, expected at most {MAX_UPDATE_BITS}")
    for name in ("review", *ADDED_GATE_FIELDS):
        if getattr(gates, name) is UNSET:
            raise ConfigError(f"gates.{name} is absent, but format version 3 requires it")


def check_withheld_episodes(model: ModelConfig, episodes: Episodes) -> None:
    """Raise ``ConfigError`` unless a round can measure its result on ``episodes``."""
    frames, actions = episodes.frame_features, episodes.action_features
    widths, expected = (frames.shape[2], actions.shape[2]), (model.feature_width, model.action_feature_width)
    if widths != expected or actions.dtype != np.int16:
        raise ConfigError(
            f"the withheld episodes have {widths} features of {actions.dtype}, expected {expected} of int16"
        )
    if episodes.episode_count < MIN_WITHHELD_EPISODE_COUNT or actions.shape[1] < HORIZON:
        raise ConfigError(
            f"the withheld episodes are {episodes.episode_count} windows of {actions.shape[1]} transitions, "
            f"expected at least {MIN_WITHHELD_EPISODE_COUNT} of {HORIZON}"
        )
    if not np.any(frames[:, 1:] != frames[:, :1]):
        raise ConfigError("no frame of the withheld episodes differs from its predecessor, expected a moving robot")
