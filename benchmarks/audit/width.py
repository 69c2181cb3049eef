"""Detection and cost on layers of 8,192 units, with the counts of the `full` preset and with the scaled ones.

Run ``python -m benchmarks.audit.width``. It needs about 10 GB of memory.
"""

import argparse
from statistics import median

from benchmarks.audit.costs import measure_policy_costs
from benchmarks.audit.detection import CHALLENGE_COUNT
from benchmarks.audit.inputs import MODELS, create_recipe, get_start_weights, get_transitions
from coframe.protocol.audit_policy import AuditPolicy
from coframe.simulation.genesis import create_open_config
from coframe.testbed.forgers.detection import measure_detection
from coframe.testbed.forgers.operation_forgeries import ForgedOperandUnits

FORGERY = ForgedOperandUnits(name="forward5", scale=-1)  # 64 false units in every step negate the prediction.


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.audit.width", description=__doc__)
    parser.add_argument("--models", nargs="+", choices=MODELS, default=["full", "wide"])
    parser.add_argument("--steps", type=int, default=40)
    arguments = parser.parse_args()
    for name in arguments.models:
        model, recipe = MODELS[name], create_recipe(arguments.steps)
        inputs = get_start_weights(name), get_transitions(name, arguments.steps)
        for policy in dict.fromkeys([AuditPolicy(), create_open_config(model, recipe).audit]):
            costs = measure_policy_costs(name, name, arguments.steps, policy)
            result = measure_detection(model, recipe, policy, *inputs, FORGERY, CHALLENGE_COUNT, 2)
            print(
                f"{name}, {policy.step_draw_count} draws: refused in {result.refused_count} of {CHALLENGE_COUNT}; "
                f"answers {median(costs.transcript_bytes) / 1e6:.2f} MB in {median(costs.answers_s):.2f} s; "
                f"verify {median(costs.verify_s) * 1000:.0f} ms; train and commit {costs.train_and_commit_s:.1f} s",
                flush=True,
            )


if __name__ == "__main__":
    main()
