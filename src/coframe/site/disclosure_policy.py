"""The rounds that a site declines because of who would learn what from its delta."""

from collections.abc import Sequence
from typing import Any, Literal

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.audit.disclosure import DisclosureError, DisclosureLimits, check_disclosure_limits
from coframe.client.pool_cache import RoundTerms
from coframe.formats import get_round_format
from coframe.model.optimizer import get_step_sizes
from coframe.model.step_table import BATCH_SIZE
from coframe.protocol.config_files import ConfigError
from coframe.protocol.encoding import Count, Message
from coframe.protocol.gate_config import Q24_ONE
from coframe.protocol.model_config import DEFAULT_LATENT_WIDTH, ModelConfig, Recipe
from coframe.protocol.pool_config import PoolConfig
from coframe.storage.clock import get_unix_time_ms

DAY_MS = 86_400_000
_APPLY_ADVICE = "and run `coframe site apply`"
# A late correction gives all sites the same limit. Without a margin, one suspension would make them all decline.
_CORRECTION_MARGIN = 2
DEFAULT_EXAMPLE_COUNT = Recipe().local_steps * BATCH_SIZE
# The smallest measured size at which a delta matches training frames no more often than unused ones.
DEFAULT_MIN_TRANSITION_COUNT = 128_000
_EFFECTIVE_STEP_SHARE = 0.6  # Step sizes that fall linearly to 0 give 0.75.
# The largest networks that were measured to memorize no more than the presets. Memorization grows with the depth.
# journal/recipe-limits.md and journal/wide-model-privacy.md have the values.
_MAX_AUTOENCODER_DEPTH, _MAX_HIDDEN_WIDTH, _MAX_FEATURE_WIDTH = 4, 3072, 1024
# Those of the preset `large`. A wide latent with one more layer in the autoencoder memorizes more.
_MAX_PREDICTOR_WIDTH, _MAX_WIDE_PREDICTOR_DEPTH, _MAX_WIDE_LATENT_DEPTH = 7552, 6, 3


class DisclosurePolicy(DisclosureLimits, frozen=True):
    """The ``[disclosure]`` table of ``site.toml``."""

    min_quorum: Count = 1
    allow_open_deltas: bool = False
    min_transition_count: Count = DEFAULT_MIN_TRANSITION_COUNT
    max_step_size: Count = Recipe().step_size  # Larger steps memorize the last batches.
    allow_relu: bool = False
    allow_any_network: bool = False
    report_errors: bool = True  # Whether administrators and auditors get each revision's held-out ratios.
    readers: tuple[str, ...] | None = None  # The accepted readers' names or public keys. None accepts any.

    @property
    def is_trial(self) -> bool:
        """Whether the operator lets a round reuse transitions, and so accepts that a delta approximates frames.

        A ``min_transition_count`` from ``DEFAULT_EXAMPLE_COUNT`` up to its default relaxes no other limit.
        """
        return self.min_transition_count < DEFAULT_EXAMPLE_COUNT


class PinnedLimits(Message, frozen=True):
    """The lower limits for keys that ``site.toml`` omits. They are fixed at the site's first contact with the pool.

    A value below ``LIMIT_FLOORS`` applies only in a trial, and only with ``LimitPins.has_joined_as_trial``.
    """

    min_local_steps: Count = 100  # After very few steps, a delta is nearly the gradient of one batch.
    min_quorum: Count = 10  # A revision of very few sites is close to their deltas.
    version: Literal[2] = 2


class LimitPins(Message, frozen=True):
    limits: PinnedLimits | None = None  # None before the site's first contact with the pool.
    confirmed_quorum: Count = 0  # A ``min_quorum`` from the quorum of a round, or 0 before the site knows one.
    # From the first declaration, or that at the upgrade to 0.6.0. If False, no ``min_transition_count`` lowers a floor.
    has_joined_as_trial: bool | UnsetType = UNSET


# With a quorum of 2, the other site subtracts its own delta. A new pool's default quorum is at least 3.
LIMIT_FLOORS = {"min_local_steps": PinnedLimits().min_local_steps, "min_quorum": 3}


def pin_limits(pins: LimitPins, terms: RoundTerms) -> LimitPins:
    """Lower the default limits to ``terms``, unless they are pinned.

    A ``min_quorum`` that a release up to 0.3.0 pinned without a round's quorum is corrected once, and only upward.
    """
    limits, defaults, quorum = pins.limits, PinnedLimits(), terms.quorum
    if limits is None:
        local_steps = terms.config.recipe.local_steps
        limits = PinnedLimits(min(defaults.min_local_steps, local_steps), min(defaults.min_quorum, quorum))
    else:
        quorum = max(limits.min_quorum, terms.config.rounds.quorum, quorum - _CORRECTION_MARGIN)
    return replace(pins, limits=limits, confirmed_quorum=pins.confirmed_quorum or min(defaults.min_quorum, quorum))


def select_stricter_limit(key: str, first: Any, second: Any) -> Any:
    """A key that starts with ``min_`` is a lower bound. Each other one is an upper bound or a permission."""
    if key == "readers":
        return first if second is None else tuple(entry for entry in second if first is None or entry in first)
    return max(first, second) if key.startswith("min_") else min(first, second)


def get_required_transition_count(policy: DisclosurePolicy, example_count: int) -> int:
    """Return how many distinct transitions a round that trains on ``example_count`` examples must sample from.

    The count grows with a recipe that is longer than the default, so that no recipe reuses a transition more often.
    """
    return policy.min_transition_count * max(example_count, DEFAULT_EXAMPLE_COUNT) // DEFAULT_EXAMPLE_COUNT


def check_transition_count(transition_count: int, example_count: int, policy: DisclosurePolicy) -> None:
    """Raise ``DisclosureError`` if ``policy`` forbids sampling ``example_count`` examples from ``transition_count``."""
    if transition_count < (required_count := get_required_transition_count(policy, example_count)):
        raise DisclosureError(
            f"the logs are too small: they supply {transition_count:,} distinct transitions, expected at least "
            f"{required_count:,}, because a delta of smaller logs discloses more about their frames; add recordings, "
            f"or lower min_transition_count under [disclosure] in site.toml; below {DEFAULT_EXAMPLE_COUNT:,} the site "
            "is a trial, whose frames can be approximated, and min_transition_count = 0 allows any size; after "
            "an edit, run `coframe site apply`"
        )


def count_effective_steps(model: ModelConfig, recipe: Recipe) -> float:
    """Return the number of equal steps that would mix batches as well, in the layer that moves and mixes least.

    Step sizes are rounded down for each layer, so a small ``step_size`` can leave a layer only its first steps. Steps
    of size 0 before the first move count in full, because the momentum sums their batches.
    """
    sizes = get_step_sizes(model, recipe).astype(np.float64)
    sizes = sizes[sizes.any(axis=1)]
    counts = (sizes > 0).argmax(axis=1) + np.square(sizes.sum(axis=1)) / np.square(sizes).sum(axis=1)
    return float(np.min(counts, initial=np.inf))


def _check_training(model: ModelConfig, recipe: Recipe, policy: DisclosurePolicy) -> None:
    """journal/recipe-limits.md has the measurement behind each limit."""
    step_count, required_count = count_effective_steps(model, recipe), _EFFECTIVE_STEP_SHARE * policy.min_local_steps
    if step_count < required_count:
        raise DisclosureError(
            f"with step_size {recipe.step_size}, one layer's change mixes only as many batches as {step_count:.0f} "
            f"equal steps, expected {required_count:.0f} for a min_local_steps of {policy.min_local_steps}"
        )
    if recipe.step_size > policy.max_step_size:
        raise DisclosureError(
            f"the pool's step_size is {recipe.step_size / Q24_ONE:.4g}, or {recipe.step_size} in Q24, but "
            f"max_step_size is {policy.max_step_size}, because larger steps memorize the last batches; to accept that, "
            f"set max_step_size = {recipe.step_size} under [disclosure] in site.toml, {_APPLY_ADVICE}"
        )
    if model.get_architecture().activation == "relu" and not policy.allow_relu:
        raise DisclosureError(
            "the pool's activation is relu, with which single units of a delta show frames, and allow_relu is false"
        )


def _check_network(model: ModelConfig) -> None:
    network = model.get_architecture()
    max_predictor_width = (
        _MAX_HIDDEN_WIDTH if network.predictor_depth > _MAX_WIDE_PREDICTOR_DEPTH else _MAX_PREDICTOR_WIDTH
    )
    max_depth = _MAX_WIDE_LATENT_DEPTH if model.get_latent_width() > DEFAULT_LATENT_WIDTH else _MAX_AUTOENCODER_DEPTH
    for name, value, limit in (
        ("encoder_depth + decoder_depth", network.encoder_depth + network.decoder_depth, max_depth),
        ("hidden_width", model.hidden_width, _MAX_HIDDEN_WIDTH),
        ("predictor_width", network.predictor_width or 0, max_predictor_width),
        ("decoder_width", network.decoder_width or 0, _MAX_HIDDEN_WIDTH),
        ("feature_width", model.feature_width, _MAX_FEATURE_WIDTH),
    ):
        if value > limit:
            raise DisclosureError(
                f"the pool's {name} is {value}, expected at most {limit}, because a larger network can memorize "
                f"frames; to accept it, set allow_any_network = true under [disclosure] in site.toml, {_APPLY_ADVICE}"
            )


def check_model_limits(config: PoolConfig, policy: DisclosurePolicy) -> None:
    """Raise ``DisclosureError`` if the network of ``config``, or its audit, exceeds ``policy``."""
    check_disclosure_limits(get_round_format(config.version).compute_audit_bounds(config), config.recipe, policy)
    if not policy.allow_any_network:
        _check_network(config.model)


def _describe_consent(key: str, value: int) -> str:
    location = "under [disclosure] in site.toml, and version = 3 at its top"
    return f"to accept that, set {key} = {value} {location}, {_APPLY_ADVICE}"


def check_quorum(quorum: int, policy: DisclosurePolicy) -> None:
    """Raise ``DisclosureError`` if ``policy`` forbids a revision of ``quorum`` deltas."""
    if quorum < policy.min_quorum:
        raise DisclosureError(
            f"the round's quorum is {quorum}, min_quorum is {policy.min_quorum}: a revision of so few deltas can show "
            f"this site's delta to other sites; {_describe_consent('min_quorum', quorum)}"
        )


def check_round_disclosure(config: PoolConfig, quorum: int, policy: DisclosurePolicy) -> None:
    """Raise ``DisclosureError`` if ``policy`` forbids a round with ``config`` and ``quorum``."""
    try:
        get_round_format(config.version).check_config(config)  # Such as the warm-up, which hides the first batches.
    except ConfigError as error:
        raise DisclosureError(f"the pool's configuration is invalid: {error}") from error
    try:
        check_model_limits(config, policy)
    except DisclosureError as error:
        if (local_steps := config.recipe.local_steps) < policy.min_local_steps:
            raise DisclosureError(f"{error}; {_describe_consent('min_local_steps', local_steps)}") from error
        raise
    _check_training(config.model, config.recipe, policy)
    check_quorum(quorum, policy)
    if config.has_open_deltas and not policy.allow_open_deltas:
        raise DisclosureError("the pool lets every site read every delta, and allow_open_deltas is false")
    if config.has_open_deltas and policy.readers is not None:
        raise DisclosureError("the pool lets every site read every delta, and readers accepts only those that it lists")


def check_submission(config: PoolConfig, quorum: int, transition_count: int | None, policy: DisclosurePolicy) -> None:
    """Raise ``DisclosureError`` if ``policy`` forbids a delta from ``transition_count`` distinct transitions.

    None skips the check of the count, for data that is not private or not loaded yet.
    """
    check_round_disclosure(config, quorum, policy)
    if transition_count is not None:
        check_transition_count(transition_count, config.recipe.local_steps * BATCH_SIZE, policy)


def check_submission_rate(commitment_times_ms: Sequence[int], max_count: int | None) -> list[int]:
    """Raise ``DisclosureError`` if another commitment would exceed ``max_count`` a day. Return the times that count."""
    if max_count is None:
        return []
    times_ms = [time_ms for time_ms in commitment_times_ms if time_ms > get_unix_time_ms() - DAY_MS]
    if len(times_ms) >= max_count:
        raise DisclosureError(f"the site has submitted {len(times_ms)} deltas in 24 hours; its limit is {max_count}")
    return times_ms
