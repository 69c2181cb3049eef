"""How often `pool explain` names a harmful majority, and how often an honest site, in pools with the default gates.

python -m benchmarks.administration.explain_majority --seeds 1 2 3

From round 4 on, 5 of 8 sites change their data. In the controls, the sites stay honest, but have small or unusual logs.
See journal/bugs/explain-thresholds.md.
"""

import argparse
import pickle
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from benchmarks.learning.poisoning import POISONS
from benchmarks.learning.pools import CenteringSite, create_honest_sites, get_definition, get_site_source
from coframe.replay.explanation import explain_round
from coframe.replay.round_facts import RoundFacts
from coframe.simulation.federation import Federation
from coframe.testbed.gate_attacks import PoisonedSource
from tests.administration.synthetic_reports import build_report

SITE_COUNT, CHANGED_COUNT, FIRST_CHANGED_ROUND, ROUND_COUNT = 8, 5, 4, 8
HARMS = {"negated actions": 0.6, "shuffled actions": 1.0}  # The share of the transitions.
CONTROLS = "small logs", "dim frames"


def generate_facts(case: str, seed: int) -> Iterator[RoundFacts]:
    pool, sites, reports = Federation(get_definition(), seed, 1), create_honest_sites(SITE_COUNT, seed), {}
    if case == "small logs":
        sites[:CHANGED_COUNT] = (CenteringSite(get_site_source(100 * seed + i, 4, 32)) for i in range(CHANGED_COUNT))
    for number in range(1, ROUND_COUNT + 1):
        if number == FIRST_CHANGED_ROUND and case in POISONS:
            sources = [PoisonedSource(site.source, HARMS.get(case, 1), POISONS[case]) for site in sites[:CHANGED_COUNT]]
            sites[:CHANGED_COUNT] = map(CenteringSite, sources)
        base = pool._best if pool.review.history.reverts_to_best else pool._head
        verdicts, metrics, skip = pool.run_round(sites)
        report = build_report(number, {str(index): item.without_sketch() for index, item in enumerate(verdicts)})
        report = replace(report, metrics=metrics, skip=skip)
        yield RoundFacts(report, reports.get(base.number), gates=pool.config.gates)
        if skip is None:
            reports[pool._head.number] = report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--cache", type=Path, help="Keeps the rounds, so that another rule can be scored on them.")
    options = parser.parse_args()
    if options.cache and options.cache.exists():
        rounds = pickle.loads(options.cache.read_bytes())
    else:
        cases = *HARMS, *CONTROLS
        rounds = {case: [facts for seed in options.seeds for facts in generate_facts(case, seed)] for case in cases}
        if options.cache:
            options.cache.write_bytes(pickle.dumps(rounds))
    for case, facts_list in rounds.items():
        counts = Counter[str]()
        for explanation in map(explain_round, facts_list):
            named = [int(cause.site) for cause in explanation.causes if cause.kind == "site"]
            counts["regressions"] += explanation.summary.is_regression
            counts["rounds that name a changed site"] += any(index < CHANGED_COUNT for index in named)
            counts["rounds that name another site"] += any(index >= CHANGED_COUNT for index in named)
        print(case, dict(counts))


if __name__ == "__main__":
    main()
