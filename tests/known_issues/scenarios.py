"""Scenarios whose outcome differs between format versions 3 and 4."""

import dataclasses

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace
from numpy.typing import NDArray

from coframe.aggregation.assets import encode_withheld_episodes
from coframe.aggregation.context import RoundContext
from coframe.aggregation.definition import PoolDefinition
from coframe.aggregation.partial_sum import PartialSum
from coframe.aggregation.payload import build_payload
from coframe.alignment import IDENTITY
from coframe.formats.version3.result_check import MAX_REVERT_COUNT
from coframe.model.data import Episodes
from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE, GateConfig, GateHistory, ReviewPolicy
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.rounds import Verdict
from coframe.simulation.federation import FederatedRound, Federation, get_participant
from coframe.simulation.warehouse import generate_episodes
from tests.known_issues.pools import STEM, create_site, measure_error
from tests.known_issues.preconditions import check_precondition

SEED = 1


@dataclasses.dataclass
class FixedDeltaSite:
    delta: NDArray[np.int32]

    def submit_delta(self, context: RoundContext, partial_sum: PartialSum, seed: bytes) -> Verdict:
        payload = build_payload(context.config, context.assets, IDENTITY, context.base_weights, self.delta)
        return context.evaluate_without_audit(payload, partial_sum, seed, get_participant(seed))


def create_weighted_round(
    definition: PoolDefinition, halving_counts: list[int], quorum: int
) -> tuple[Federation, list[FixedDeltaSite]]:
    """Return a pool in which site i has an independent delta and a weight of ``256 >> halving_counts[i]``."""
    review = ReviewPolicy(free_penalty=0, no_gain_weight=FULL_WEIGHT)
    gates = GateConfig(review=review, weight_decay=0, update_bits=5, is_aligned=False)
    config = replace(definition.config, rounds=RoundPolicy(quorum), gates=gates)
    federation = Federation(dataclasses.replace(definition, config=config), SEED, 1)
    penalties = {get_participant(index.to_bytes(8)): count * Q16_ONE for index, count in enumerate(halving_counts)}
    history = GateHistory({name: penalty for name, penalty in penalties.items() if penalty})
    federation.review = replace(federation.review, history=history)
    shape = len(halving_counts), len(definition.genesis_weights)
    deltas = np.random.default_rng(SEED).integers(-1 << 16, 1 << 16, shape, np.int32)
    return federation, list(map(FixedDeltaSite, deltas))


def measure_exposed_share(definition: PoolDefinition, halving_counts: list[int], quorum: int) -> float:
    """Return the share of site 0's delta in the energy that remains when site 1 subtracts its own from the update."""
    federation, sites = create_weighted_round(definition, halving_counts, quorum)
    result = federation.run_round(sites)
    weights = [verdict.measurements and verdict.measurements.weight for verdict in result.verdicts]
    check_precondition(weights == [FULL_WEIGHT >> count for count in halving_counts], f"the weights are {weights}")
    check_precondition(result.skip is None, f"the round was skipped: {result.skip}")
    update, own = np.float64(federation.weights - definition.genesis_weights), np.float64(sites[1].delta)
    remainder = update - own * (update @ own) / (own @ own)
    return float(np.corrcoef(remainder, sites[0].delta)[0, 1] ** 2)


def run_regressing_rounds(definition: PoolDefinition, weight_decay: int) -> tuple[Federation, list[FederatedRound]]:
    """Run one round more than the reverts that release the best revision. ``weight_decay`` harms every result."""
    gates = replace(definition.config.gates, weight_decay=weight_decay, max_halving_count=0)
    federation, sites = Federation(definition, SEED, 1, gates), [create_site(seed) for seed in range(3)]
    results = [federation.run_round(sites) for _ in range(MAX_REVERT_COUNT + 1)]
    check_precondition(results[0].skip, f"the first result with a weight_decay of {weight_decay} was published")
    return federation, results


def get_largest_published_regression(results: list[FederatedRound]) -> int:
    return max((item.metrics.regression or 0 for item in results if item.metrics and not item.skip), default=0)


def remove_withheld_episodes(definition: PoolDefinition) -> PoolDefinition:
    return dataclasses.replace(definition, config=replace(definition.config, withheld=UNSET), withheld_bytes=None)


def measure_small_pool_increases(definition: PoolDefinition, round_count: int) -> list[int]:
    """Return the Q16 increase of the held-out error over the genesis, for the head before each round.

    The pool has few withheld windows, and three sites that overfit two episodes each.
    """
    recordings, stride = dataclasses.astuple(generate_episodes(STEM, 77, 4)), 4
    # As with real logs, the withheld windows overlap, and the stride tells how many are nearly equal.
    windows = (
        np.concatenate([array[:, start:][:, : array.shape[1] - 3] for start in range(4)]) for array in recordings
    )
    withheld_bytes = encode_withheld_episodes(Episodes(*windows))
    federation = Federation(dataclasses.replace(definition, withheld_bytes=withheld_bytes), SEED, 1)
    federation.assets = dataclasses.replace(federation.assets, stem=dataclasses.replace(STEM, frame_stride=stride))
    sites, errors = [create_site(seed, 2) for seed in range(3)], []
    for _ in range(round_count):
        errors.append(measure_error(federation.config.model, federation.weights))
        federation.run_round(sites)
    return [round((error - errors[0]) * Q16_ONE) for error in errors]
