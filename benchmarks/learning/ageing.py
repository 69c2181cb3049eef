"""Ages a pool, changes every site's scenes, and compares how the outer-rate rules and result checks adapt.

python -m benchmarks.learning.ageing --seed 11 --sites 8 --age 960 --rounds 16
"""

import argparse
import copy
import dataclasses
import json
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Literal

import numpy as np
from msgspec import UNSET, UnsetType
from numpy.typing import NDArray
from scipy import ndimage

from benchmarks.learning.pools import get_assets
from coframe.aggregation.centering import center_episodes
from coframe.aggregation.context import RoundContext
from coframe.aggregation.site_votes import VoteHistory, cast_vote, select_objection
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.formats import get_round_format
from coframe.model.data import Episodes, EpisodeSource, interleave_episodes
from coframe.protocol.gate_config import Q16_ONE, Vote
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.federation import Federation, TrainingSite
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.warehouse import generate_raw_episodes

MODEL = MODEL_PRESETS["small"]
Frames = NDArray[np.uint8]
Votes = Literal["honest", "none", "always", "never"]


def add_backdrop(frames: Frames, site_seed: int) -> Frames:
    """Add a smooth color pattern with a standard deviation of 20 levels, and lower each channel's gain."""
    generator = np.random.default_rng([9, site_seed])
    basis = np.cos(np.pi * np.outer(np.arange(4), np.arange(16) + 0.5) / 16)
    pattern = np.einsum("abc,ai,bj->ijc", generator.normal(size=(4, 4, 3)), basis, basis)
    return (frames * generator.uniform(0.7, 0.9, 3) + 20 * pattern / pattern.std() + 30).clip(0, 255).astype(np.uint8)


def rotate_camera(frames: Frames, _site_seed: int) -> Frames:
    impulses = ndimage.rotate(np.eye(256).reshape(256, 16, 16), 30, (1, 2), reshape=False, order=1, mode="nearest")
    pixels = np.swapaxes(frames.reshape(-1, 256, 3), 1, 2) @ impulses.reshape(256, 256).astype(np.float32)
    return np.rint(np.swapaxes(pixels, 1, 2)).astype(np.uint8).reshape(frames.shape)


SCENES: dict[str, Callable[[Frames, int], Frames]] = {
    "original": lambda frames, _: frames,
    "backdrop": add_backdrop,
    "rotation": rotate_camera,
}


def generate_scene_episodes(scene: str, site_seed: int, episode_count: int, episode_seed: int) -> Episodes:
    """The episodes are centered, as those of a site with logs."""
    stem, raw = get_assets().stem, generate_raw_episodes(site_seed, episode_count, episode_seed)
    frames = SCENES[scene](raw.frames, site_seed)
    episodes = Episodes(stem.compute_frame_features(frames), stem.compute_action_features(raw.actions))
    return center_episodes(get_assets(), episodes)


@dataclass(frozen=True)
class VotingSite(TrainingSite):
    held_out: Episodes | None = None  # None is a small site, which can only object on the public episodes.
    votes: Votes = "honest"
    histories: list[VoteHistory | None] = field(default_factory=lambda: [None])

    def cast_vote(self, context: RoundContext) -> Vote | UnsetType:
        if self.votes != "honest":
            return UNSET if self.votes == "none" else self.votes == "always"
        is_best = context.record.base_revision == context.record.best_revision
        margin = context.rules.get_objection_margin(context.config.gates)
        episodes = self.held_out or context.assets.validation
        vote, self.histories[0] = cast_vote(
            self.histories[0], context.config.model, context.base_weights, episodes, is_best, margin
        )
        return vote if self.held_out else select_objection(vote)


class AgeingPool(Federation):
    has_rate_decay = False  # As in format version 4.

    def open_round(self) -> RoundContext:
        context = super().open_round()
        if self.has_rate_decay:
            compute_outer_step = get_round_format(4).combining.compute_outer_step
            context.rules = dataclasses.replace(context.rules, compute_outer_step=compute_outer_step)
        return context


class Scenario:
    """Each site has 8,192 training transitions. The test and the fresh episodes are others of the same warehouses."""

    def __init__(self, scene: str, seed: int, site_count: int) -> None:
        site_seeds, count = range(1000 * seed, 1000 * seed + site_count), max(8, 1024 // site_count)
        self._sources = [EpisodeSource(generate_scene_episodes(scene, number, 1024, 0)) for number in site_seeds]
        self._held_out = [generate_scene_episodes(scene, number, 64, 3) for number in site_seeds]
        self.test_episodes, self.fresh_episodes = (
            interleave_episodes([generate_scene_episodes(scene, number, count, part) for number in site_seeds])
            for part in (1, 2)
        )

    def create_sites(self, votes: Votes = "honest", minority_votes: Votes | None = None) -> list[VotingSite]:
        """The first 30% of the sites, rounded down, vote ``minority_votes``."""
        minority_count = 3 * len(self._sources) // 10 if minority_votes else 0
        return [
            VotingSite(source, held_out=held_out, votes=minority_votes if index < minority_count else votes)
            for index, (source, held_out) in enumerate(zip(self._sources, self._held_out, strict=True))
        ]


def run_rounds(pool: AgeingPool, scenario: Scenario, sites: list[VotingSite], round_count: int, label: str) -> None:
    """Print one JSON line. ``ratios`` has the test ratios before the first round, and after at most 20 later ones."""

    def measure_ratios() -> list[float]:
        return [round(value, 4) for value in measure_held_out_ratios(MODEL, pool.weights, scenario.test_episodes)[:2]]

    ratios, counts = [measure_ratios()], dict.fromkeys(("skipped", "reverted", "overruled", "inconclusive"), 0)
    for number in range(1, round_count + 1):
        _, metrics, skip = pool.run_round(sites)
        counts["skipped"] += skip is not None
        counts["reverted"] += pool.review.history.reverts_to_best
        counts["overruled"] += bool(metrics and metrics.stale_episodes)
        counts["inconclusive"] += bool(metrics and metrics.is_inconclusive)
        if (round_count - number) % -(-round_count // 20) == 0:
            ratios.append(measure_ratios())
    one_step, five_step = zip(*ratios, strict=True)
    print(json.dumps({"run": label, **counts, "one_step": one_step, "five_step": five_step}), flush=True)


def copy_pool(pool: AgeingPool) -> AgeingPool:
    """A round replaces each attribute that it changes, except these two."""
    copied = copy.copy(pool)
    copied._payloads, copied._partial_sum = {}, None
    copied._blobs = dict(pool._blobs)
    return copied


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sites", type=int, default=8)
    parser.add_argument("--age", type=int, default=60, help="The rounds before the change.")
    parser.add_argument("--rounds", type=int, default=16, help="The rounds after the change.")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--scenes", nargs="*", default=["backdrop", "rotation"], choices=list(SCENES))
    parser.add_argument("--runs", nargs="*", default=["fresh", "votes"], help="Also no-votes, always and never.")
    parser.add_argument("--rate-decay", action="store_true", help="Use the outer rate of format version 4.")
    options = parser.parse_args()
    policy = RoundPolicy(options.sites // 2)
    definition = create_pool_definition(MODEL, Recipe(), policy, 1, cache_directory=get_cache_directory())
    print(json.dumps({**vars(options), "regression_limit": definition.config.gates.regression_limit / Q16_ONE}))
    aged = AgeingPool(definition, options.seed, options.threads)
    aged.has_rate_decay = options.rate_decay
    scenario = Scenario("original", options.seed, options.sites)
    run_rounds(aged, scenario, scenario.create_sites(), options.age, "ageing")
    for scene in options.scenes:
        scenario = Scenario(scene, options.seed, options.sites)
        for run in options.runs:
            pool = copy_pool(aged)
            if run == "fresh":
                pool.withheld = scenario.fresh_episodes
            votes = {"fresh": ("none",), "no-votes": ("none",), "votes": ()}.get(run, ("honest", run))
            run_rounds(pool, scenario, scenario.create_sites(*votes), options.rounds, f"{scene}, {run}")


if __name__ == "__main__":
    main()
