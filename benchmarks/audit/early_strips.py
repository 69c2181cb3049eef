"""Whether the strips of the first steps that move the weights show a frame, with and without the warm-up."""

import msgspec

from benchmarks.audit.inputs import get_start_weights
from benchmarks.privacy.decoders import WeightDecoder
from benchmarks.privacy.recovery import FrameMatcher, fit_pixel_map
from benchmarks.privacy.scenarios import WarehouseScenario
from coframe.model.data import EpisodeSource
from coframe.model.step_table import BATCH_SIZE
from coframe.protocol.model_config import MODEL_PRESETS, WARMUP_STEPS, Recipe
from coframe.testbed.stepwise_trainer import StepwiseTrainer

SITE_COUNT = 20
_MOVE_COUNTS = (1, 2, 4)
_EPISODE_COUNT = 400


class StripRow(msgspec.Struct):
    warmup_steps: int
    move_count: int
    strip_count: int
    training_match_count: int
    unused_match_count: int


def attack_early_strips(index: int) -> list[StripRow]:
    """The attacker reads every strip of three layers at full precision."""
    model, start_weights, rows = MODEL_PRESETS["full"], get_start_weights("full"), []
    scenario = WarehouseScenario(model, _EPISODE_COUNT)
    site = scenario.create_site(index)
    matcher = FrameMatcher(fit_pixel_map(scenario.public_frames), site)
    decoder = WeightDecoder(model, start_weights, scenario.public_frames.features)
    transitions = EpisodeSource(site.episodes).sample_transitions(Recipe().local_steps * BATCH_SIZE, b"%d" % index)
    for warmup_steps in (0, WARMUP_STEPS):
        trainer = StepwiseTrainer(model, Recipe(warmup_steps=warmup_steps), start_weights)
        for trainer.step in range(warmup_steps + max(_MOVE_COUNTS)):
            trainer.load_batch(transitions)
            trainer.compute_tensors()
            trainer.update_weights()
            if (move_count := trainer.step + 1 - warmup_steps) in _MOVE_COUNTS:
                delta = trainer.weights - start_weights
                score = matcher.score_candidates(decoder.decode_units(delta))
                rows.append(StripRow(warmup_steps, move_count, *score[:3]))
    return rows
