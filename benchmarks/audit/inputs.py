"""The starting weights and the site data that every audit experiment shares."""

from functools import cache

from msgspec.structs import replace

from coframe.concurrency.resources import count_available_cores
from coframe.model.data import EpisodeSource, Transitions
from coframe.model.formats import Int32Array
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.model_config import MODEL_PRESETS, WARMUP_STEPS, Recipe
from coframe.simulation.genesis import pretrain_genesis
from coframe.simulation.warehouse import create_stem, generate_episodes, generate_mixed_episodes

_PUBLIC_SITE_SEEDS = range(1000, 1016)
_THREAD_COUNT = min(4, count_available_cores())
MODELS = MODEL_PRESETS | {"wide": replace(MODEL_PRESETS["full"], hidden_width=8192)}


def create_recipe(step_count: int) -> Recipe:
    return Recipe(step_count, delta_encoding="compact", warmup_steps=WARMUP_STEPS)


@cache
def get_start_weights(preset: str) -> Int32Array:
    model = MODELS[preset]
    episodes = generate_mixed_episodes(create_stem(model), _PUBLIC_SITE_SEEDS, 128)
    return pretrain_genesis(model, episodes, 1, _THREAD_COUNT, lambda *_: None)


@cache
def get_transitions(preset: str, step_count: int) -> Transitions:
    episodes = generate_episodes(create_stem(MODELS[preset]), site_seed=1, episode_count=1024)
    return EpisodeSource(episodes).sample_transitions(step_count * BATCH_SIZE, b"audit benchmark")


@cache
def get_honest_delta(preset: str, step_count: int) -> Int32Array:
    weights, transitions = get_start_weights(preset), get_transitions(preset, step_count)
    return train(MODELS[preset], create_recipe(step_count), weights, transitions, None, _THREAD_COUNT) - weights
