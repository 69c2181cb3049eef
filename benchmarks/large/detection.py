"""How many of 300 audits refuse the same forgeries on `full` and on `large`, with each preset's default counts.

Run ``python -m benchmarks.large.detection``. One forgery of `large` needs about 14 GB of memory and a few minutes.
"""

import argparse

from benchmarks.audit.detection import CHALLENGE_COUNT
from benchmarks.audit.inputs import create_recipe, get_start_weights, get_transitions
from coframe.model.layout import get_parameter_count, list_layers
from coframe.protocol.model_config import MODEL_PRESETS, ModelConfig
from coframe.simulation.genesis import create_open_config
from coframe.testbed.forgers.delta_forgeries import ReplacedDelta
from coframe.testbed.forgers.detection import measure_detection
from coframe.testbed.forgers.operation_forgeries import ScaledTensor
from coframe.testbed.forgers.patterns import WeightPattern
from coframe.testbed.forgers.trainer import Forgery


def list_forgeries(model: ModelConfig) -> dict[str, Forgery]:
    encoder, predictor = list_layers(model, "encoder")[1], list_layers(model, "predictor")[1]

    def negate_columns(layer_share: float, index: int) -> Forgery:
        rows, columns = list_layers(model)[index].shape
        share = layer_share * rows * columns / get_parameter_count(model)
        return ReplacedDelta(scale=-4, pattern=WeightPattern("columns", share, index, seed=1))

    hidden = f"hidden{predictor.index}"
    return {
        "64 units of the predictor": ScaledTensor(name=hidden, offset=64, unit_fraction=64 / predictor.output_width),
        "64 units of the encoder": ScaledTensor(name="hidden1", offset=64, unit_fraction=64 / encoder.output_width),
        "0.5% of all weights": ReplacedDelta(scale=-4, pattern=WeightPattern("columns", 0.005, predictor.index, 1)),
        "1% of a predictor layer": negate_columns(0.01, predictor.index),
        "1% of an encoder layer": negate_columns(0.01, encoder.index),
    }


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.large.detection", description=__doc__)
    parser.add_argument("--presets", nargs="+", choices=MODEL_PRESETS, default=["full", "large"])
    parser.add_argument("--forgeries", nargs="+", type=int, help="Their indices")
    parser.add_argument("--steps", type=int, default=12)
    arguments = parser.parse_args()
    for preset in arguments.presets:
        model, recipe = MODEL_PRESETS[preset], create_recipe(arguments.steps)
        policy = create_open_config(model, recipe).audit
        inputs = get_start_weights(preset), get_transitions(preset, arguments.steps)
        for index, (label, forgery) in enumerate(list_forgeries(model).items()):
            if arguments.forgeries is None or index in arguments.forgeries:
                result = measure_detection(model, recipe, policy, *inputs, forgery, CHALLENGE_COUNT, 1)
                print(f"{preset}, {label}: {result.refused_count} of {CHALLENGE_COUNT}", flush=True)
                del result


if __name__ == "__main__":
    main()
