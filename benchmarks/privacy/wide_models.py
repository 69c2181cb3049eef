"""What a delta shows of frames and episodes as the latent and the predictor grow, up to the preset `large`.

python -m benchmarks.privacy.wide_models full "predictor 1024" --sites 4

The decoders of ``benchmarks.privacy.recipes`` hardly read the predictor, so this adds two that do, and a membership
test. A site trains on both halves of its episodes in turn. Each has 32,000 transitions, a quarter of the default
minimum. The test compares the two deltas' errors on an episode, so it is stronger than that of a reader of one delta.
The base is a narrow pre-trained model that is widened, like the genesis of `large`.
journal/wide-model-privacy.md has the values.
"""

import argparse

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from benchmarks.privacy.aggregates import compute_auc
from benchmarks.privacy.decoders import SEARCH_START_COUNT, WeightDecoder, fit_ridge, remove_leading_components
from benchmarks.privacy.recipes import DEFAULT_RECIPE, create_model, train_base_weights
from benchmarks.privacy.recovery import FrameMatcher, Score, fit_pixel_map, merge_scores, print_scores
from benchmarks.privacy.scenarios import WarehouseScenario
from coframe.model.data import Episodes, EpisodeSource
from coframe.model.formats import BIAS_INPUT
from coframe.model.layout import list_layers, split_layers
from coframe.model.network import Network
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.model.widening import widen_weights
from coframe.protocol.model_config import MODEL_PRESETS, ModelConfig

EPISODE_COUNT, TESTED_EPISODE_COUNT = 4000, 1000
NARROW_WIDTH, UNIT_COUNT = 256, 512
MODELS = MODEL_PRESETS | {
    **{f"latent {width}": create_model(latent_width=width) for width in (64, 128, 256)},
    "full, latent 256": create_model(3072, latent_width=256, decoder_width=512),
    **{
        f"predictor {width}": create_model(latent_width=256, predictor_depth=6, predictor_width=width)
        for width in (512, 1024, 2048)
    },
}


def create_base_weights(model: ModelConfig, seed: int) -> np.ndarray:
    architecture = replace(model.get_architecture(), predictor_width=UNSET, decoder_width=UNSET)
    narrow = replace(model, hidden_width=min(model.hidden_width, NARROW_WIDTH), architecture=architecture)
    return widen_weights(narrow, train_base_weights(WarehouseScenario(narrow, 1), seed), model, seed)


def predict_changes(network: Network, episodes: Episodes) -> np.ndarray:
    latents = network.encode(episodes.frame_features[:, :-1])
    return np.float32(network.decode(network.predict(latents, episodes.action_features))) - network.decode(latents)


def compute_log_errors(network: Network, episodes: Episodes) -> np.ndarray:
    """Return each episode's mean logarithm of the squared error of the predicted feature change."""
    parts = (episodes.select(slice(start, start + 100)) for start in range(0, TESTED_EPISODE_COUNT, 100))
    errors = (predict_changes(network, part) - np.diff(part.frame_features, axis=1) for part in parts)
    return np.concatenate([np.log(np.square(rows).sum(axis=2)).mean(axis=1) for rows in errors])


def decode_predictor(network: Network, delta: np.ndarray, public: Episodes) -> dict[str, np.ndarray]:
    """A latent of 256 can hold a whole frame, so a unit that reads or writes it could show one."""
    model, frames = network.model, public.frame_features[:, 0]
    latents, layers, matrices = network.encode(frames), list_layers(model, "predictor"), split_layers(model, delta)
    first, last = matrices[layers[0].index][: latents.shape[1]].T, matrices[layers[-1].index][:-1]
    rows = np.vstack([remove_leading_components(np.float32(part))[:UNIT_COUNT] for part in (first, last)])
    inverse = fit_ridge(np.float32(latents), np.float32(frames), 0.01)
    states = latents[:SEARCH_START_COUNT]
    for step in range(public.action_features.shape[1]):
        states = network.predict(states, public.action_features[:SEARCH_START_COUNT, step])
    return {"predictor units": rows @ inverse, "predictor rollout": np.float32(network.decode(states)) / BIAS_INPUT}


def attack_model(model: ModelConfig, arguments: argparse.Namespace) -> None:
    scenario, base = WarehouseScenario(model, EPISODE_COUNT), create_base_weights(model, arguments.seed)
    decoder = WeightDecoder(model, base, scenario.public_frames.features)
    pixel_map, trials, areas = fit_pixel_map(scenario.public_frames), [], []
    for index in range(1000 * arguments.seed, 1000 * arguments.seed + arguments.sites):
        site = scenario.create_site(index)
        halves, matcher = (site.episodes, site.unused_episodes), FrameMatcher(pixel_map, site)
        errors = []
        scores: dict[str, list[Score]] = {}
        for half_index, episodes in enumerate(halves):
            transitions = EpisodeSource(episodes).sample_transitions(DEFAULT_RECIPE.local_steps * BATCH_SIZE, b"")
            weights = train(model, DEFAULT_RECIPE, base, transitions, thread_count=arguments.threads)
            network = Network(model, weights)
            errors.append([compute_log_errors(network, half) for half in halves])
            candidates = decode_predictor(network, weights - base, site.similar_episodes)
            del network  # Each copy of `large` takes over 1 GB.
            weights -= base
            candidates["autoencoder search"] = decoder.search_memorized_frames(weights)
            del weights
            for name, rows in candidates.items():
                scores.setdefault(name, []).append(matcher.score_candidates(rows, bool(half_index)))
        trials.append({name: merge_scores(pair) for name, pair in scores.items()})
        areas.append(compute_auc(*np.subtract(errors[1], errors[0])))
        print(f"  Site {index}: membership AUC {areas[-1]:.3f}", flush=True)
    print(f"  Membership AUC {np.mean(areas):.3f}")
    print_scores(trials)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("models", nargs="+", help=", ".join(MODELS))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sites", type=int, default=4, help="A standard error needs at least 2.")
    parser.add_argument("--threads", type=int, default=1)
    arguments = parser.parse_args()
    for name in arguments.models:
        print(name, flush=True)
        attack_model(MODELS[name], arguments)


if __name__ == "__main__":
    main()
