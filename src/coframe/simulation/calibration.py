"""Derive the gate limits from a simulation of honest sites."""

import math
import statistics
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from coframe.aggregation.assets import PROBE_COUNT
from coframe.aggregation.definition import PoolDefinition
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.audit.ranges import RangeMonitor
from coframe.formats import get_round_format
from coframe.model.data import Episodes, EpisodeSource
from coframe.model.layout import get_parameter_count
from coframe.model.trainer import Trainer
from coframe.protocol.encoding import RoundVersion
from coframe.protocol.errors import CoframeError
from coframe.protocol.gate_config import Q16_ONE, Q24_ONE, GateConfig, IncreaseGate, Measurements, ReviewPolicy
from coframe.protocol.model_config import ModelConfig, Recipe
from coframe.protocol.pool_config import PoolConfig
from coframe.simulation.federation import Federation, TrainingSite

StageCallback = Callable[[str, int, int], None]
"""Receives the name of a stage, the number of completed units and their total."""

LIMIT_FACTOR = 2
# Short recipes barely move the model, so twice their measured values would be within sampling noise.
# A site whose scenes are unlike the public ones has several times the simulated residual.
MIN_RESIDUAL_LIMIT = Q16_ONE * 3 // 4
MIN_INCREASE_LIMIT = Q16_ONE // 20
MIN_HALVING_WIDTH = Q16_ONE // 500
MIN_LIMIT_WIDTHS = 20  # A few public episodes understate the tail. The weight is already 1 after 8 widths.
MAX_RANGE_SHARE = 0.75  # Real sites' logs differ from the public ones.
REGRESSION_LIMIT = Q16_ONE // 20
_CALIBRATION_BUDGET = 7 * 10**9  # Parameters times training steps.
_EVALUATION_STEPS = 10  # Gating one delta costs about as much as this many steps.
_CALIBRATION_SIZES = ((16, 8), (16, 4), (8, 4), (8, 2), (4, 2))  # Sites and rounds.
_MAX_CONCURRENT_WEIGHT_COUNT = 1 << 27  # Of the simulated sites that train at once.
_LARGE_MODEL_CALIBRATION_SIZE = 2, 1  # For a model that allows only one such site.
_POOL_BYTES_PER_WEIGHT = 16  # The base, the sum, the result, and one evaluation.
_SITE_BYTES_PER_WEIGHT = 16
_SAMPLE_BUDGET = 10**9  # Parameters times validation transitions, for each delta.
_MIN_SAMPLE_COUNT, _MAX_SAMPLE_COUNT = 96, 1024
_FRAME_PRIOR_SHIFT = 4
_CONTRIBUTION_BITS = 9  # A clipped delta's RMS is 256 to 511 units of the partial sum.


class CalibrationError(CoframeError):
    """The recipe or the public data cannot give a working pool."""


def scale_weight_decay(recipe: Recipe) -> int:
    """Return the outer decay in proportion to the distance that ``recipe`` can move a weight, at most the default."""
    default, decay = Recipe(), GateConfig().weight_decay
    return min(decay, decay * recipe.local_steps * recipe.step_size // (default.local_steps * default.step_size))


def create_open_gates(model: ModelConfig, recipe: Recipe, format_version: RoundVersion) -> GateConfig:
    """Return the gates of a new pool without any limit or penalty, with samples that fit the evaluation budget."""
    count = min(max(_SAMPLE_BUDGET // get_parameter_count(model), _MIN_SAMPLE_COUNT), _MAX_SAMPLE_COUNT)
    gates = GateConfig(
        validation_count=count,
        rollout_count=count // 4,
        frame_prior_shift=_FRAME_PRIOR_SHIFT,
        result_sample_factor=min(2 * _MAX_SAMPLE_COUNT // count, 4),
        checked_probe_count=min(count // 2, PROBE_COUNT),
        weight_decay=scale_weight_decay(recipe),
        regression_limit=REGRESSION_LIMIT,
        review=ReviewPolicy(max_penalty=0),
    )
    return get_round_format(format_version).combining.convert_gates(model, gates)


def _count_concurrent_sites(weight_count: int) -> int:
    return max(1, _MAX_CONCURRENT_WEIGHT_COUNT // weight_count)


def estimate_calibration_memory(weight_count: int) -> int:
    """Return the peak bytes of ``calibrate_gates`` for a model too large for more than the fewest sites."""
    site_count = min(_count_concurrent_sites(weight_count), _CALIBRATION_SIZES[-1][0])
    return weight_count * (_POOL_BYTES_PER_WEIGHT + site_count * _SITE_BYTES_PER_WEIGHT)


def choose_calibration_size(config: PoolConfig) -> tuple[int, int]:
    """Return the numbers of simulated sites and rounds."""
    if _count_concurrent_sites(get_parameter_count(config.model)) == 1:
        return _LARGE_MODEL_CALIBRATION_SIZE
    delta_cost = get_parameter_count(config.model) * (config.recipe.local_steps + _EVALUATION_STEPS)
    affordable = (size for size in _CALIBRATION_SIZES if size[0] * size[1] * delta_cost <= _CALIBRATION_BUDGET)
    return next(affordable, _CALIBRATION_SIZES[-1])


def _find_percentile(values: Sequence[int], percent: int) -> int:
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1]


def _derive_increase_gate(increases: Sequence[int], full_weight_percent: int, minimum: int = 0) -> IncreaseGate:
    """Return a gate that gives full weight up to a percentile of ``increases``, and at least up to ``minimum``.

    A lower percentile would raise the share of a coalition that scores well. The minimum matters after a short
    simulation, in which honest deltas score better than they will in later rounds.
    """
    width = max((_find_percentile(increases, 75) - _find_percentile(increases, 25)) // 3, MIN_HALVING_WIDTH)
    full_weight_limit = max(_find_percentile(increases, full_weight_percent), minimum, width)
    limit = max(LIMIT_FACTOR * _find_percentile(increases, 99), full_weight_limit + MIN_LIMIT_WIDTHS * width)
    return IncreaseGate(full_weight_limit, width, max(limit, 3 * full_weight_limit, MIN_INCREASE_LIMIT))


def _derive_ratio_gate(increases: Sequence[int]) -> IncreaseGate:
    return replace(_derive_increase_gate(increases, 60), is_reciprocal=True)


def _derive_scale_gate(changes: Sequence[int], minimum: int) -> IncreaseGate:
    """These changes differ little among simulated sites, and much more among real ones."""
    gate = _derive_increase_gate(changes, 99, minimum)
    width = max(gate.halving_width, gate.full_weight_limit // 3)
    return replace(gate, halving_width=width, limit=max(gate.limit, gate.full_weight_limit + 9 * width))


def derive_gates(model: ModelConfig, open_gates: GateConfig, measurements: Sequence[Measurements]) -> GateConfig:
    """Return ``open_gates`` with limits that honest deltas like ``measurements`` pass with a wide margin."""
    clip_norm = max(1, _find_percentile([entry.norm for entry in measurements], 50))
    weight_rms = clip_norm // math.isqrt(get_parameter_count(model))
    residual = _find_percentile([entry.residual for entry in measurements], 99)
    steady_growth = open_gates.weight_decay * 5 // 2  # In the long run, honest deltas restore what the decay removes.
    return replace(
        open_gates,
        residual_limit=max(LIMIT_FACTOR * residual, MIN_RESIDUAL_LIMIT),
        clip_norm=clip_norm,
        one_step=_derive_ratio_gate([entry.one_step_increase or 0 for entry in measurements]),
        five_step=_derive_ratio_gate([entry.five_step_increase or 0 for entry in measurements]),
        growth=_derive_scale_gate([entry.growth for entry in measurements], steady_growth),
        shrinkage=_derive_scale_gate([entry.shrinkage or 0 for entry in measurements], open_gates.weight_decay),
        regression_limit=REGRESSION_LIMIT,
        review=ReviewPolicy(),
        contribution_shift=min(16, max(open_gates.contribution_shift, weight_rms.bit_length() - _CONTRIBUTION_BITS)),
    )


def _check_ranges(ranges: RangeMonitor, recipe: Recipe) -> None:
    """Refuse a network and a recipe with which sites would decline rounds, because no audit could pass."""
    if (excess := ranges.describe_excess(MAX_RANGE_SHARE)) is not None:
        raise CalibrationError(
            f"in the training of a simulated honest site, {excess}; lower recipe.step_size, which is "
            f"{recipe.step_size / Q24_ONE:.3g}, or choose another network or loss"
        )


def calibrate_gates(
    definition: PoolDefinition,
    site_episodes: Sequence[Episodes],
    round_count: int,
    seed: int,
    thread_count: int,
    progress: StageCallback,
) -> tuple[GateConfig, float, float]:
    """Return calibrated gates, and the 1-step validation ratio before and after the simulation.

    ``definition`` has gates without limits and a quorum of 1.
    """
    config, model = definition.config, definition.config.model
    concurrent_count = min(thread_count, len(site_episodes), _count_concurrent_sites(get_parameter_count(model)))
    federation, ranges = Federation(definition, seed, concurrent_count), RangeMonitor(model, config.version)
    step_count = config.recipe.local_steps
    total_step_count = round_count * len(site_episodes) * step_count
    is_slow = total_step_count * get_parameter_count(model) > _CALIBRATION_BUDGET

    def create_site(round_index: int, site_index: int) -> TrainingSite:
        is_monitored = (round_index, site_index) == (round_count - 1, 0)
        reports_steps = concurrent_count == 1 or (is_slow and site_index % concurrent_count == 0)

        def observe_step(trainer: Trainer) -> None:
            if is_monitored:
                ranges.observe_step(trainer)
            if reports_steps:
                earlier_count = (round_index * len(site_episodes) + site_index) * step_count
                running_count = min(concurrent_count, len(site_episodes) - site_index)
                progress("Calibrating", earlier_count + running_count * trainer.step, total_step_count)

        # An observer takes the GIL in every step, which concurrent sites would contend for.
        observer = observe_step if is_monitored or reports_steps else None
        source = EpisodeSource(site_episodes[site_index])
        return TrainingSite(source, thread_count=thread_count // concurrent_count, observer=observer)

    measurements: list[Measurements] = []
    for round_index in range(round_count):
        progress("Calibrating", round_index * len(site_episodes) * step_count, total_step_count)
        verdicts = federation.run_round([create_site(round_index, i) for i in range(len(site_episodes))]).verdicts
        measurements += [verdict.measurements for verdict in verdicts if verdict.measurements]
    _check_ranges(ranges, config.recipe)
    before, after = (
        measure_held_out_ratios(model, weights, federation.assets.validation, 2048, thread_count).one_step
        for weights in (definition.genesis_weights, federation.weights)
    )
    if (len(site_episodes), round_count) == _LARGE_MODEL_CALIBRATION_SIZE:
        # The mean of so few deltas is mostly their noise, which a pool averages out. A gain omits that term.
        after = min(after, before - statistics.fmean(entry.gain or 0 for entry in measurements) / Q16_ONE)
    progress("Calibrating", total_step_count, total_step_count)
    return derive_gates(model, config.gates, measurements), before, after
