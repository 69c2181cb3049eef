"""How often `pool explain` names a harmful site first in a regression, and how often it blames one in a clean round.

Run as `python -m benchmarks.administration.explain_ranking`.

With the gates open, 400 honest and 160 harmful sites of uneven size
train once from each of three revisions. Each round is a random subset of those deltas, combined by the real revision
function. See journal/explain.md.
"""

import argparse
import pickle
import random
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from coframe.model.data import EpisodeSource
from coframe.protocol.encoding import MAX_INTEGER
from coframe.protocol.gate_config import IncreaseGate
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.rounds import RoundReport, Verdict
from coframe.replay.explanation import explain_round
from coframe.replay.round_facts import RoundFacts
from coframe.simulation.federation import Federation, SiteResult, TrainingSite
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.warehouse import generate_episodes
from coframe.testbed.gate_attacks import PoisonedSource
from tests.administration.synthetic_reports import build_report

SITE_COUNTS = (4, 5, 7, 10, 20, 50, 100, 400)
MAX_HARMFUL_FRACTION = 0.4
BASE_REVISIONS = (0, 4, 12)
REPEAT_COUNT = 20


def generate_rounds(seed: int, thread_count: int) -> Iterator[RoundReport]:
    definition = create_pool_definition(
        MODEL_PRESETS["small"], Recipe(), RoundPolicy(quorum=1), 1, cache_directory=get_cache_directory()
    )
    open_gates = dict.fromkeys(("one_step", "five_step", "growth", "shrinkage"), IncreaseGate())
    gates = replace(definition.config.gates, residual_limit=MAX_INTEGER, regression_limit=MAX_INTEGER, **open_gates)
    federation, generator = Federation(definition, seed, thread_count, gates), random.Random(seed)

    def create_source(index: int) -> EpisodeSource:
        episode_count = round(50 * 20 ** generator.random())
        return EpisodeSource(generate_episodes(federation.assets.stem, 10_000 * seed + index, episode_count))

    honest = {f"honest {index}": create_source(index) for index in range(400)}
    harmful = {
        f"harmful {index}": PoisonedSource(create_source(index), generator.choice([0.5, 0.75, 1.0]))
        for index in range(400, 560)
    }
    for revision in range(BASE_REVISIONS[-1] + 1):
        if revision in BASE_REVISIONS:
            yield from sample_rounds(federation, honest, harmful, generator, thread_count)
        federation.run_round([TrainingSite(source) for source in generator.sample(list(honest.values()), 16)])


def sample_rounds(
    federation: Federation, honest: dict, harmful: dict, generator: random.Random, thread_count: int
) -> Iterator[RoundReport]:
    context, sources = federation.open_round(), honest | harmful
    (stripe,) = context.split_stripes(1)

    def train_site(name: str) -> tuple[Verdict, memoryview]:
        partial_sum = context.create_partial_sum()
        verdict = TrainingSite(sources[name]).submit_delta(context, partial_sum, name.encode())
        return verdict.without_sketch(), partial_sum.export_stripe(stripe)

    with ThreadPoolExecutor(thread_count) as executor:
        deltas = dict(zip(sources, executor.map(train_site, sources), strict=True))
    for site_count in SITE_COUNTS * REPEAT_COUNT:
        for harmful_count in (0, generator.randint(1, int(MAX_HARMFUL_FRACTION * site_count))):
            names = generator.sample(list(harmful), harmful_count)
            names += generator.sample(list(honest), site_count - harmful_count)
            accepted = [SiteResult(deltas[name][0]) for name in names]
            update, checksum = context.combine_stripe(stripe, [deltas[name][1] for name in names], accepted)
            metrics = context.finish_revision(update, [checksum], accepted).metrics
            yield replace(build_report(1, {name: deltas[name][0] for name in names}), metrics=metrics)


def print_scores(reports: list[RoundReport]) -> None:
    totals = {site_count: Counter() for site_count in (*SITE_COUNTS, "all")}
    for report in reports:
        explanation = explain_round(RoundFacts(report))
        named = [cause.site for cause in explanation.causes if cause.kind == "site"]
        if not any(item.site.startswith("harmful") for item in explanation.contributions):
            counts = {"clean": 1, "blamed": bool(named)}
        elif explanation.summary.is_regression:
            counts = {"regressions": 1, "harmful first": bool(named) and named[0].startswith("harmful")}
            counts["honest named"] = any(name.startswith("honest") for name in named)
        else:
            continue
        for key in (len(report.submissions), "all"):
            totals[key].update(counts)
    for key, counts in totals.items():
        print(key, {name: int(count) for name, count in sorted(counts.items())})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=3)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--cache", type=Path, help="Keeps the rounds, so that another rule can be scored on them.")
    arguments = parser.parse_args()
    if arguments.cache and arguments.cache.exists():
        reports = pickle.loads(arguments.cache.read_bytes())
    else:
        reports = list(generate_rounds(arguments.seed, arguments.threads))
        if arguments.cache:
            arguments.cache.write_bytes(pickle.dumps(reports))
    print_scores(reports)


if __name__ == "__main__":
    main()
