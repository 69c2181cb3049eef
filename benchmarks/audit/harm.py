"""The harm that 30% of the sites do with each delta that can pass the audit, with and without the gates.

Run ``python -m benchmarks.audit.harm``. It prints one JSON line for each case and seed.
"""

import argparse
import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

import msgspec
import numpy as np
from msgspec.structs import replace

from benchmarks.learning.pools import get_definition, get_held_out_episodes, get_site_source
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.model.formats import Int32Array
from coframe.protocol.gate_config import FULL_WEIGHT
from coframe.protocol.model_config import MODEL_PRESETS
from coframe.simulation.federation import Federation, create_plain_average
from coframe.testbed.forgers.harm import DELTA_FUNCTIONS, HONEST_CASE, DeltaFunction, LocalRun, SharedDeltaSite

CONTROL_CASE = "absent"


class Outcome(msgspec.Struct):
    """The lists have one entry for each round, and the held-out ratios first one for the genesis."""

    one_step: list[float] = []
    five_step: list[float] = []
    coalition_shares: list[float] = []  # Of the accepted deltas' total weight.
    honest_weights: list[float] = []  # Their mean, as a share of the full weight.
    refusals: dict[str, int] = {}  # Of the coalition's deltas.
    skipped_count: int = 0


class HarmRow(msgspec.Struct):
    preset: str
    site_count: int
    has_distinct_deltas: bool
    seed: int
    case: str
    gated: Outcome
    ungated: Outcome  # One round with the same outer step, but no limit, clip or result check.
    distance: float = 0.0  # Of the coalition's first delta from its honest delta, relative to that norm.


@dataclass
class FirstRoundCache:
    """Computes the delta from the genesis once, because every run of a seed starts with it."""

    compute_delta: DeltaFunction
    delta: Int32Array | None = None
    run: LocalRun | None = None

    def __call__(self, run: LocalRun) -> Int32Array:
        if self.run and run.seed != self.run.seed:
            return self.compute_delta(run)
        if self.delta is None:
            self.run, self.delta = run, self.compute_delta(run)
        return self.delta


def run_rounds(federation: Federation, sites: list[SharedDeltaSite], honest_count: int, round_count: int) -> Outcome:
    outcome, refusals = Outcome(), Counter[str]()

    def record_ratios() -> None:
        ratios = measure_held_out_ratios(federation.config.model, federation.weights, get_held_out_episodes())
        outcome.one_step.append(round(ratios.one_step, 4))
        outcome.five_step.append(round(ratios.five_step, 4))

    record_ratios()
    for _ in range(round_count):
        verdicts, _, skip = federation.run_round(sites)
        record_ratios()
        weights = [verdict.measurements.weight if verdict.measurements else 0 for verdict in verdicts]
        outcome.coalition_shares.append(round(sum(weights[honest_count:]) / max(sum(weights), 1), 3))
        outcome.honest_weights.append(round(sum(weights[:honest_count]) / honest_count / FULL_WEIGHT, 3))
        refusals.update(verdict.refusal.reason.value for verdict in verdicts[honest_count:] if verdict.refusal)
        outcome.skipped_count += skip is not None
    outcome.refusals = dict(refusals)
    return outcome


def measure_harm(arguments: argparse.Namespace, seed: int) -> Iterator[HarmRow]:
    """Yield the control, in which the coalition is absent, and then each selected case."""
    definition, site_count = get_definition(1, arguments.preset), arguments.sites
    sources = [get_site_source(100 * seed + index) for index in range(site_count)]
    honest_count, honest_delta = site_count - site_count * 3 // 10, None
    honest = [SharedDeltaSite(item, FirstRoundCache(DELTA_FUNCTIONS[HONEST_CASE])) for item in sources[:honest_count]]

    def run_case(case: str, coalition: list[SharedDeltaSite]) -> HarmRow:
        sites, plain_average = honest + coalition, create_plain_average(definition.config.gates)
        gated = run_rounds(Federation(definition, seed, 1), sites, honest_count, arguments.rounds)
        ungated = run_rounds(Federation(definition, seed, 1, plain_average), sites, honest_count, 1)
        return HarmRow(arguments.preset, site_count, arguments.distinct, seed, case, gated, ungated)

    yield run_case(CONTROL_CASE, [])
    for case in filter(re.compile(arguments.filter).search, DELTA_FUNCTIONS):
        coalition = [SharedDeltaSite(item, FirstRoundCache(DELTA_FUNCTIONS[case])) for item in sources[honest_count:]]
        row, first = run_case(case, coalition if arguments.distinct else coalition[:1] * len(coalition)), coalition[0]
        if honest_delta is None:
            honest_delta = first.compute_delta.run.honest_delta.astype(np.float32)
        distance = np.linalg.norm(first.compute_delta.delta - honest_delta) / np.linalg.norm(honest_delta)
        yield replace(row, distance=round(float(distance), 3))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.audit.harm", description=__doc__)
    parser.add_argument("--preset", choices=MODEL_PRESETS, default="small")
    parser.add_argument("--sites", type=int, default=10)
    parser.add_argument("--rounds", type=int, default=12)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--distinct", action="store_true", help="each member forges its own delta, not a shared one")
    parser.add_argument("--filter", default="", help="regular expression that selects cases")
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        for row in measure_harm(arguments, seed):
            print(msgspec.json.encode(row).decode(), flush=True)


if __name__ == "__main__":
    main()
