"""10,000 real audits of honest `small` deltas, from sites with different data, latent frames and step counts."""

import msgspec

from benchmarks.audit.inputs import create_recipe, get_start_weights
from coframe.alignment.frames import fold_rotation, generate_frame
from coframe.model.data import EpisodeSource
from coframe.model.step_table import BATCH_SIZE
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.model_config import MODEL_PRESETS
from coframe.simulation.warehouse import create_stem, generate_episodes
from coframe.testbed.forgers.detection import measure_detection
from coframe.testbed.forgers.trainer import Forgery

SITE_COUNT = 500
AUDITS_PER_SITE = 20
_STEP_COUNTS = (1, 2, 4, 8, 16, 40, 40, 40, 100, 500)


class HonestRow(msgspec.Struct):
    site_index: int
    audit_count: int
    refused_count: int


def audit_honest_site(index: int) -> HonestRow:
    model, recipe, seed = (
        MODEL_PRESETS["small"],
        create_recipe(_STEP_COUNTS[index % len(_STEP_COUNTS)]),
        b"%d" % index,
    )
    weights = get_start_weights("small")
    if index % 3 == 0:
        weights = fold_rotation(model, weights, generate_frame(seed))
    source = EpisodeSource(generate_episodes(create_stem(model), site_seed=index, episode_count=128))
    transitions = source.sample_transitions(recipe.local_steps * BATCH_SIZE, seed)
    no_forgery = Forgery(step_fraction=0, seed=index)
    result = measure_detection(model, recipe, AuditPolicy(), weights, transitions, no_forgery, AUDITS_PER_SITE)
    return HonestRow(index, result.real_audit_count, result.refused_count)
