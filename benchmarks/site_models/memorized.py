"""How often error reports name small sites whose logs the pool memorizes, by the last score alone and by the history.

python -m benchmarks.site_models.memorized --seeds 1 2 3

Each pool has 4 large sites, 3 small ones with the pool's view, and 3 small ones with a rotated camera and no adapter.
A site is poorly served if its ratio on 256 further episodes exceeds the public one by ``WIDE_MARGIN``.
"""

import argparse
from collections import Counter

from benchmarks.learning.pools import MODEL, create_honest_sites, get_assets, get_definition
from benchmarks.site_models.views import build_view_matrix, generate_view
from coframe.aggregation.centering import center_episodes
from coframe.model.data import Episodes, EpisodeSource
from coframe.protocol.error_reports import HeldOutScore
from coframe.protocol.gate_config import Q16_ONE
from coframe.protocol.site_errors import WIDE_MARGIN, assess_scores
from coframe.simulation.federation import Federation, TrainingSite
from coframe.site.action_rotation import measure_one_step_ratio
from coframe.site.evaluation_files import ScoreHistory

DEGREES = 0, 0, 0, 30, 60, 90
TRAINING_COUNT, HELD_OUT_COUNT, TEST_COUNT, ROUND_COUNT = 8, 2, 256, 16


def generate_site(site_seed: int, degrees: int) -> list[Episodes]:
    """Return the training, the held-out and the test episodes."""
    stem, first_test = get_assets().stem, TRAINING_COUNT + HELD_OUT_COUNT
    raw = generate_view(build_view_matrix(degrees * 12, 4320), site_seed, first_test + TEST_COUNT)
    episodes = Episodes(stem.compute_frame_features(raw.frames), stem.compute_action_features(raw.actions))
    episodes = center_episodes(get_assets(), episodes)
    return [
        episodes.select(slice(*ends)) for ends in ((TRAINING_COUNT,), (TRAINING_COUNT, first_test), (first_test, None))
    ]


def count_findings(seed: int) -> Counter[tuple[str, str]]:
    pool, counts = Federation(get_definition(), seed, 1), Counter[tuple[str, str]]()
    logs = [generate_site(100 * seed + 50 + index, degrees) for index, degrees in enumerate(DEGREES)]
    sites = [*create_honest_sites(4, seed), *(TrainingSite(EpisodeSource(training)) for training, *_ in logs)]
    histories = [ScoreHistory()] * len(logs)

    def measure_ratio(episodes: Episodes) -> int:
        return round(Q16_ONE * measure_one_step_ratio(MODEL, pool.weights, episodes))

    for revision in range(1, ROUND_COUNT + 1):
        pool.run_round(sites)
        public = measure_ratio(pool.assets.validation)
        for index, parts in enumerate(logs):
            training, held_out, test = map(measure_ratio, parts)
            score = HeldOutScore(revision, held_out, held_out, training, public)
            histories[index] = histories[index].add_score("0" * 64, score)
            group = "poorly served" if test - public >= WIDE_MARGIN * Q16_ONE else f"rotated: {DEGREES[index] > 0}"
            counts[group, "all"] += 1
            for rule, scores in (("last score", [score]), ("history", histories[index].scores)):
                counts[group, rule] += assess_scores("", scores).finding in ("failing", "unlike")
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    for seed in parser.parse_args().seeds:
        print(seed, sorted(count_findings(seed).items()), flush=True)


if __name__ == "__main__":
    main()
