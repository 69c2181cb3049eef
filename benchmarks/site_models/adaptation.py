"""What the action rotation and fine-tuning gain, in pools that run in one process.

Every figure is the 1-step ratio on test episodes, which neither training nor early stopping has seen.
"""

from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.site_models import views
from coframe.aggregation.definition import PoolDefinition
from coframe.aggregation.validation import HORIZON, measure_held_out_ratios
from coframe.datasets import LogSource, open_logs, read_public_data
from coframe.model.data import Episodes, EpisodeSource, Transitions, interleave_episodes
from coframe.model.formats import Int32Array
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.federation import Federation, TrainingSite
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.public_data import PublicData
from coframe.simulation.warehouse import create_stem
from coframe.site.action_rotation import ActionMap, fit_action_map, map_episodes, map_transitions, select_action_map
from coframe.site.fine_tuning import fine_tune_weights

MODEL = MODEL_PRESETS["small"]
VIEW_COUNT = 20
ROUND_COUNT = 20
REFIT_INTERVAL = 8  # In rounds, as in the daemon.
TRAINING_TRANSITION_COUNT = 32_000
COLUMNS = ("published", "rotation", "tuning", "both", "alone")


class Site(NamedTuple):
    training: Episodes
    held_out: Episodes
    held_out_episode_count: int
    tests: list[Episodes]  # The site's own scenes, and for synthetic sites unseen layouts in the same view.

    def sample_training(self, action_map: ActionMap | None = None) -> Transitions:
        count = min(TRAINING_TRANSITION_COUNT, self.training.transition_count)
        return map_transitions(EpisodeSource(self.training).sample_transitions(count, b""), action_map)


def create_synthetic_case(seed: int, thread_count: int) -> tuple[PoolDefinition, list[Site]]:
    stem = create_stem(MODEL)

    def create_site(index: int) -> Site:
        def generate_episodes(layout_seed: int, count: int, episode_seed: int) -> Episodes:
            raw = views.generate_view(views.build_view_matrix(index, VIEW_COUNT), layout_seed, count, episode_seed)
            return Episodes(stem.compute_frame_features(raw.frames), stem.compute_action_features(raw.actions))

        own = [generate_episodes(100 * seed + index, count, part) for part, count in enumerate((4096, 256, 512))]
        unseen = interleave_episodes([generate_episodes(10**6 + layout, 32, 0) for layout in range(16)])
        return Site(own[0], own[1], own[1].episode_count, [own[2], unseen])

    definition = create_pool_definition(
        MODEL,
        Recipe(),
        RoundPolicy(quorum=3),
        seed,
        thread_count=thread_count,
        cache_directory=get_cache_directory(),
    )
    return definition, [create_site(index) for index in range(VIEW_COUNT)]


def create_real_case(logs: Path, directory: Path, seed: int, thread_count: int) -> tuple[PoolDefinition, list[Site]]:
    public, parts = views.split_real_episodes(views.decode_real_logs(logs, directory), seed)
    path = directory / f"part-{seed}.hdf5"
    model, stem, episodes = read_public_data(open_logs(views.write_logs(path, public)), MODEL)

    def read_windows(part: list[views.RawEpisode], degrees: float, step_count: int) -> Episodes:
        source = LogSource(open_logs(views.write_logs(path, part, degrees)), stem)
        return source.sample_episodes(TRAINING_TRANSITION_COUNT, step_count, b"")

    sites = [
        Site(read_windows(part[5:], angle, 1), read_windows(part[:2], angle, HORIZON), 2, [test])
        for part, angle in zip(parts, views.REAL_ANGLES, strict=True)
        for test in [read_windows(part[2:5], angle, HORIZON)]
    ]
    path.unlink()
    definition = create_pool_definition(
        model,
        Recipe(),
        RoundPolicy(quorum=3),
        seed,
        PublicData(stem, episodes),
        thread_count=thread_count,
        require_improvement=False,
    )
    return definition, sites


def refit_map(pool: Federation, weights: Int32Array, site: Site, current: ActionMap | None) -> ActionMap | None:
    fitted = fit_action_map(pool.config.model, pool.assets.stem, weights, site.sample_training())
    return select_action_map(pool.config.model, weights, site.held_out, current, fitted)


def train_pool(pool: Federation, sites: list[Site], has_rotation: bool) -> list[ActionMap | None]:
    maps: list[ActionMap | None] = [None] * len(sites)
    refusal_count = published_count = 0
    for index in range(ROUND_COUNT):
        if has_rotation and index % REFIT_INTERVAL == 0:
            maps = list(map(partial(refit_map, pool, pool.weights), sites, maps))
        sources = [EpisodeSource(map_episodes(site.training, item)) for site, item in zip(sites, maps, strict=True)]
        result = pool.run_round([TrainingSite(source) for source in sources])
        refusal_count += sum(verdict.refusal is not None for verdict in result.verdicts)
        published_count += result.skip is None
    map_count = sum(item is not None for item in maps)
    print(f"{map_count} sites rotate: {published_count} revisions, {refusal_count} refused deltas", flush=True)
    return maps


def compare_models(definition: PoolDefinition, sites: list[Site], seed: int, thread_count: int) -> None:
    plain, rotated = (Federation(definition, seed, thread_count) for _ in range(2))
    train_pool(plain, sites, has_rotation=False)
    maps = train_pool(rotated, sites, has_rotation=True)
    genesis, config = definition.genesis_weights, definition.config

    def score_site(site: Site, pool_map: ActionMap | None) -> list[float]:
        def tune_weights(weights: Int32Array, item: ActionMap | None) -> tuple[Int32Array, ActionMap | None]:
            episodes = map_episodes(site.held_out, item), site.held_out_episode_count, plain.assets.validation
            return fine_tune_weights(config.model, weights, site.sample_training(item), *episodes).weights, item

        cases = [
            (plain.weights, None),
            (rotated.weights, pool_map),
            tune_weights(plain.weights, None),
            tune_weights(rotated.weights, refit_map(rotated, rotated.weights, site, pool_map)),
            tune_weights(genesis, refit_map(plain, genesis, site, None)),
        ]
        return [
            measure_held_out_ratios(config.model, weights, map_episodes(test, item)).one_step
            for test in site.tests
            for weights, item in cases
        ]

    with ThreadPoolExecutor(thread_count) as executor:
        rows = list(executor.map(score_site, sites, maps))
    print("site" + "".join(f"{name:>10}" for name in COLUMNS * len(sites[0].tests)))
    for label, row in [*enumerate(rows), ("mean", np.mean(rows, axis=0)), ("max", np.max(rows, axis=0))]:
        print(f"{label:>4}" + "".join(f"{ratio:10.3f}" for ratio in row))
