"""Try to recover frames from exact deltas, their audits and 4-site revisions. docs/privacy.md explains the table."""

import argparse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from benchmarks.privacy.recovery import Attacker, Score, print_scores
from benchmarks.privacy.scenarios import LogScenario, WarehouseScenario, create_definition, run_rounds
from coframe.aggregation.definition import PoolDefinition
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.model_config import MODEL_PRESETS


def attack_revision(
    scenario: WarehouseScenario | LogScenario, definition: PoolDefinition, arguments: argparse.Namespace
) -> None:
    attacker = Attacker(scenario.model, definition.genesis_weights, scenario.public_frames)
    first_index, policy = 1000 * arguments.seed, AuditPolicy(scattered_cell_count=arguments.cells)

    def attack_site(index: int) -> tuple[dict[str, Score], int]:
        return attacker.attack_site(definition.config.recipe, policy, scenario.create_site(index), b"%d" % index)

    with ThreadPoolExecutor(arguments.threads) as executor:
        trials, exact_counts = zip(
            *executor.map(attack_site, range(first_index, first_index + arguments.deltas)), strict=True
        )
    print(f"  exact features: {sum(exact_counts)}")
    print_scores(trials)
    revision_trials = []
    for index in range(first_index, first_index + arguments.rounds):
        episodes, sites = scenario.create_round(index)
        update = run_rounds(definition, episodes, 1, arguments.threads).genesis_weights - attacker.base_weights
        revision_trials += [attacker.attack_weights("revision", update, site) for site in sites]
    if revision_trials:
        print_scores(revision_trials)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", choices=MODEL_PRESETS, default="small")
    parser.add_argument("--activation", choices=["leaky_relu", "relu"], default="leaky_relu", help="relu is a control.")
    parser.add_argument("--logs", type=Path, help="Logs with at least six episodes, instead of synthetic warehouses.")
    parser.add_argument("--episodes", type=int, default=512, help="Of a warehouse site, with 8 transitions each.")
    parser.add_argument("--deltas", type=int, default=100)
    parser.add_argument("--rounds", type=int, default=6, help="The number of 4-site revisions to attack.")
    parser.add_argument("--revisions", type=int, nargs="+", default=[0, 32], help="The base revisions, ascending.")
    parser.add_argument("--cells", type=int, default=AuditPolicy().scattered_cell_count, help="Scattered, in an audit.")
    parser.add_argument("--seed", type=int, default=1, help="Of the genesis and the sites.")
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()
    model = MODEL_PRESETS[arguments.preset]
    model = replace(model, architecture=replace(model.get_architecture(), activation=arguments.activation))
    scenario = LogScenario(model, arguments.logs) if arguments.logs else WarehouseScenario(model, arguments.episodes)
    definition = create_definition(scenario.model, scenario.public_data, arguments.threads, arguments.seed)
    for previous, revision in zip([0, *arguments.revisions], arguments.revisions, strict=False):
        definition = run_rounds(definition, scenario.list_earlier_episodes(), revision - previous, arguments.threads)
        print(f"Base revision {revision}")
        attack_revision(scenario, definition, arguments)


if __name__ == "__main__":
    main()
