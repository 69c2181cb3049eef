"""How often each ranking of `pool explain` puts exactly the harmful sites first. The argument is the site count.

Sites of uneven size train in one process, with the validation gates open. Three of them negate a fraction of
their actions from round 7 on. See journal/explain.md.
"""

import statistics
import sys
from collections import Counter
from dataclasses import dataclass, field

from msgspec.structs import replace

from coframe.aggregation.context import RoundContext
from coframe.aggregation.partial_sum import PartialSum
from coframe.model.data import EpisodeSource
from coframe.protocol.encoding import MAX_INTEGER
from coframe.protocol.gate_config import Q16_ONE, IncreaseGate
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.rounds import Verdict
from coframe.replay.explanation import average_ratios, compute_outlier_threshold
from coframe.simulation.federation import Federation, SiteResult, TrainingSite
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.warehouse import generate_episodes
from coframe.testbed.gate_attacks import PoisonedSource

HARMFUL = {1, 4, 7}
CLEAN_ROUNDS = HARMFUL_ROUNDS = 6
SEEDS = (11, 12, 13)


@dataclass
class RecordingSite:
    """Also keeps its contribution in a sum of its own, for the leave-one-out ranking."""

    site: TrainingSite
    context: RoundContext = field(init=False)
    own_sum: PartialSum = field(init=False)

    def submit_delta(self, context: RoundContext, partial_sum: PartialSum, seed: bytes) -> Verdict:
        self.context, self.own_sum = context, context.create_partial_sum()
        self.site.submit_delta(context, self.own_sum, seed)
        return self.site.submit_delta(context, partial_sum, seed)


def measure_error_without(sites: list[RecordingSite], verdicts: list[Verdict], excluded: int) -> float:
    context, kept = sites[0].context, [index for index in range(len(sites)) if index != excluded]
    (stripe,) = context.split_stripes(1)
    accepted = [SiteResult(verdicts[index]) for index in kept]
    update, checksum = context.combine_stripe(stripe, [sites[i].own_sum.export_stripe(stripe) for i in kept], accepted)
    return average_ratios(context.finish_revision(update, [checksum], accepted).metrics.ratios)


def score_round(sites: list[RecordingSite], verdicts: list[Verdict], harmful: set[int], totals: Counter[str]) -> None:
    measured = [verdict.measurements for verdict in verdicts]
    increases = [(item.one_step_increase + item.five_step_increase) / (2 * Q16_ONE) for item in measured]
    scores = {
        "residual": [item.residual for item in measured],
        "norm": [item.norm for item in measured],
        "1-step": [item.one_step_increase for item in measured],
        "5-step": [item.five_step_increase for item in measured],
        "both": increases,
        "leave-one-out": [-measure_error_without(sites, verdicts, index) for index in range(len(sites))],
    }
    totals["rounds"] += 1
    for name, values in scores.items():
        if harmful:
            totals[name] += set(sorted(range(len(values)), key=values.__getitem__)[-len(harmful) :]) == harmful
    median = statistics.median(increases)
    deviation = statistics.median(abs(value - median) for value in increases)
    thresholds = {f"{count} MADs": median + count * deviation for count in (3, 5, 8)}
    thresholds |= {f"{count} trimmed SDs": compute_outlier_threshold(increases, count) for count in (3, 4, 5)}
    for name, threshold in thresholds.items():
        named = {index for index, value in enumerate(increases) if value > threshold}
        totals[f"harmful at {name}"] += len(named & harmful)
        totals[f"honest at {name}"] += len(named - harmful)


def main(site_count: int) -> None:
    model, policy = MODEL_PRESETS["small"], RoundPolicy(quorum=1)
    definition = create_pool_definition(model, Recipe(), policy, 1, cache_directory=get_cache_directory())
    gates = replace(
        definition.config.gates,
        residual_limit=MAX_INTEGER,
        one_step=IncreaseGate(),
        five_step=IncreaseGate(),
        regression_limit=MAX_INTEGER,
    )

    def count_episodes(index: int) -> int:
        return round(50 * 20 ** (3 * index % site_count / (site_count - 1)))

    for strength in (0.0, 0.1, 0.25, 0.5, 1.0):
        totals: Counter[str] = Counter()
        harmful = HARMFUL if strength else set()
        for seed in SEEDS:
            federation = Federation(definition, seed, gates=gates)
            sources = [
                EpisodeSource(generate_episodes(federation.assets.stem, 1000 * seed + index, count_episodes(index)))
                for index in range(site_count)
            ]
            for _ in range(CLEAN_ROUNDS):
                federation.run_round([TrainingSite(source) for source in sources])
            sites = [
                RecordingSite(TrainingSite(PoisonedSource(source, strength) if index in harmful else source))
                for index, source in enumerate(sources)
            ]
            for _ in range(HARMFUL_ROUNDS):
                score_round(sites, federation.run_round(sites).verdicts, harmful, totals)
        print(f"poisoned fraction {strength}: {dict(totals)}", flush=True)


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 20)
