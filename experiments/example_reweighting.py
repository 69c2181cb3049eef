"""Every site hides another's turnover by a secret, smooth reweighting of its own examples. It is not in the product.

python -m experiments.example_reweighting OBSERVATIONS.npz

This extends the emulation of ``experiments.share_masks``. In step with the event, each site moves from uniform sampling
to weights exp(amplitude * g(position)), where g has unit variance. journal/turnover.md has the measured values.
"""

import argparse
from pathlib import Path

import numpy as np

from benchmarks.learning.pools import get_assets
from benchmarks.privacy.aggregates import build_shelf_maps
from benchmarks.privacy.known_shares import recover_by_share
from benchmarks.privacy.revisions import generate_site_episodes
from benchmarks.privacy.separation import MIN_AUC, OTHER_SEEDS, compute_best_areas
from benchmarks.privacy.share_drift import ObservedRound, ResponseModel
from coframe.model.data import Episodes, EpisodeSource
from coframe.simulation.warehouse import generate_raw_episodes
from experiments.share_masks import FADING, LAST_REVISION, REVISION_NUMBERS, RISING, simulate_responses

EPISODE_COUNT, WAVE_COUNT, WAVE_NUMBER = 4000, 32, 8  # A shelf is about 1 / WAVE_NUMBER wide.


def create_reweighted_source(seed: int, amplitude: float) -> tuple[EpisodeSource, float]:
    """Return the source, and its effective share of the transitions."""
    generator, episodes = np.random.default_rng([3, seed]), generate_site_episodes(get_assets(), seed, EPISODE_COUNT)
    positions = generate_raw_episodes(seed, EPISODE_COUNT).states[:, :-1, :2].reshape(-1, 2)
    waves = positions @ generator.normal(0, WAVE_NUMBER, (2, WAVE_COUNT)) + generator.uniform(0, 2 * np.pi, WAVE_COUNT)
    weights = np.exp(amplitude * np.cos(waves).sum(axis=1) * (2 / WAVE_COUNT) ** 0.5)
    weights /= weights.sum()
    rows = generator.choice(len(weights), 4 * len(weights), p=weights)
    episode, step = np.divmod(rows, episodes.action_features.shape[1])
    frames = episodes.frame_features[episode[:, None], step[:, None] + np.arange(2)]
    source = EpisodeSource(Episodes(frames, episodes.action_features[episode, step][:, None]))
    return source, float(1 / (weights @ weights) / len(weights))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path)
    parser.add_argument("--amplitudes", type=float, nargs="+", default=[0, 0.7, 1.5])
    options = parser.parse_args()
    observations = dict(np.load(options.path))
    if not (cache_path := options.path.with_suffix(".emulated.npz")).exists():
        np.savez(cache_path, **simulate_responses(observations))
    responses, seeds = dict(np.load(cache_path)), observations["site_seeds"].tolist()
    model, masks = ResponseModel(responses["calibration"]), build_shelf_maps([*seeds, *OTHER_SEEDS])
    members, references = np.split(responses["fresh"], [len(seeds)])
    rounds = [ObservedRound(observations, number) for number in REVISION_NUMBERS.tolist()]

    def attack_event(reweighted: np.ndarray, profile: np.ndarray, site: int) -> np.ndarray:
        progress = np.abs(profile - profile[0])[:, None] / np.ptp(profile)
        shares, rows = np.ones((len(profile), len(seeds))), members + progress * (reweighted - members)
        shares[:, site], is_filled = profile, (REVISION_NUMBERS > LAST_REVISION) & (profile is FADING)
        rows[site, is_filled] = responses["stale"][site, is_filled]
        pool = np.einsum("rs,srp->rp", shares / shares.sum(axis=1, keepdims=True), rows)
        return compute_best_areas(recover_by_share(model, references - pool, profile), masks)

    for amplitude in options.amplitudes:
        reweighted, effective_shares = members.copy(), [1.0] * len(seeds)
        for index, seed in enumerate(seeds if amplitude else ()):
            source, effective_shares[index] = create_reweighted_source(seed, amplitude)
            reweighted[index] = [item.measure_response(item.simulate_delta(source)) for item in rounds]
        for event, profile in {"Leaves": FADING, "Joins": RISING}.items():
            areas = np.array([attack_event(reweighted, profile, site) for site in range(len(seeds))])
            own, is_match = areas.diagonal(), areas > MIN_AUC
            print(
                f"{event}, amplitude {amplitude}: {np.sum(own > MIN_AUC)} of {len(own)}, median AUC "
                f"{np.median(own):.3f}; {is_match[:, : len(own)].sum() - np.trace(is_match)} other members; "
                f"effective share of the logs {np.median(effective_shares):.0%}",
                flush=True,
            )


if __name__ == "__main__":
    main()
