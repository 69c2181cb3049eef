"""Run the weight decoders on deltas of real logs, for growing numbers of training episodes.

python -m benchmarks.privacy.log_sizes LOGS

LOGS has one camera and at least 40 episodes. Each trial draws its episodes anew, and scores equally many training and
unused episodes, so that nearly all of the logs can be used for training.
"""

import argparse
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import numpy as np

from benchmarks.privacy.recovery import Attacker, Score, print_scores
from benchmarks.privacy.scenarios import Frames, Site, create_definition, read_logged_episodes, run_rounds
from coframe.datasets import open_logs, read_public_data
from coframe.model.data import Episodes, EpisodeSource
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.model_config import MODEL_PRESETS
from coframe.simulation.public_data import PublicData

PUBLIC_EPISODE_COUNT, SCORED_EPISODE_COUNT = 4, 4


def merge_parts(parts: list[tuple[Episodes, Frames]]) -> tuple[Episodes, Frames]:
    features = zip(*((episodes.frame_features, episodes.action_features) for episodes, _ in parts), strict=True)
    frames = zip(*(frames for _, frames in parts), strict=True)
    return Episodes(*map(np.concatenate, features)), Frames(*map(np.concatenate, frames))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", type=Path)
    parser.add_argument("--preset", choices=MODEL_PRESETS, default="small")
    parser.add_argument("--episodes", type=int, nargs="+", default=[4, 12, 40, 85], help="A site's training episodes.")
    parser.add_argument("--deltas", type=int, default=200)
    parser.add_argument("--rounds", type=int, default=16, help="Earlier rounds, on the public episodes only.")
    parser.add_argument("--seed", type=int, default=1, help="Of the genesis and the splits.")
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()
    logs = open_logs(arguments.logs)
    public_logs = replace(logs, episodes=logs.episodes[np.arange(PUBLIC_EPISODE_COUNT)])
    model, stem, validation = read_public_data(public_logs, MODEL_PRESETS[arguments.preset])
    with ThreadPoolExecutor(arguments.threads) as executor:
        parts = list(executor.map(lambda index: read_logged_episodes(logs, stem, (index,)), range(logs.episode_count)))
    (public, public_frames), parts = merge_parts(parts[:PUBLIC_EPISODE_COUNT]), parts[PUBLIC_EPISODE_COUNT:]
    definition = create_definition(model, PublicData(stem, validation), arguments.threads, arguments.seed)
    base_weights = run_rounds(definition, [public], arguments.rounds, arguments.threads).genesis_weights
    attacker, recipe = Attacker(model, base_weights, public_frames), definition.config.recipe

    def attack_site(episode_count: int, trial: int) -> tuple[dict[str, Score], int]:
        generator = np.random.default_rng([episode_count, trial, arguments.seed])
        shuffled = [parts[index] for index in generator.permutation(len(parts))]
        unused, training = shuffled[:SCORED_EPISODE_COUNT], shuffled[SCORED_EPISODE_COUNT:][:episode_count]
        episodes = merge_parts([(item, Frames(np.empty(0), np.empty(0))) for item, _ in training])[0]
        site = Site(episodes, merge_parts(training[:SCORED_EPISODE_COUNT])[1], merge_parts(unused)[1], public)
        transitions = EpisodeSource(episodes).sample_transitions(recipe.local_steps * BATCH_SIZE, b"%d" % trial)
        delta = train(model, recipe, base_weights, transitions) - base_weights
        return attacker.attack_weights("delta", delta, site), episodes.transition_count

    for episode_count in arguments.episodes:
        with ThreadPoolExecutor(arguments.threads) as executor:
            trials = executor.map(attack_site, [episode_count] * arguments.deltas, range(arguments.deltas))
            scores, transition_counts = zip(*trials, strict=True)
        print(f"{episode_count} episodes, {np.mean(transition_counts):.0f} transitions")
        print_scores(scores)


if __name__ == "__main__":
    main()
