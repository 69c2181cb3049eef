"""Rules that would hide the floor plan of a site that leaves or joins. None is in the product.

python -m experiments.share_masks OBSERVATIONS.npz

The file comes from ``benchmarks.privacy.revisions``. Each member trains on the run's base revisions, and the pool's
response under a rule is emulated as the weighted mean of theirs. So one run gives 20 events, without their feedback on
the base. The first call takes 6 core-minutes, and saves the responses. journal/turnover.md has the measured values.
"""

import argparse
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.learning.pools import get_assets
from benchmarks.privacy.aggregates import build_shelf_maps
from benchmarks.privacy.known_shares import recover_by_share
from benchmarks.privacy.revisions import generate_site_episodes, simulate_delta
from benchmarks.privacy.separation import MIN_AUC, OTHER_SEEDS, compute_best_areas
from benchmarks.privacy.share_drift import CALIBRATION_SEEDS, REFERENCE_SEEDS, ObservedRound, ResponseModel
from coframe.model.data import EpisodeSource

REVISION_NUMBERS = np.arange(32, 97, 8)
LAST_REVISION, CALIBRATION_REVISION, CALIBRATION_COUNT = 48, 64, 400
FADING, RISING = np.clip(1 - (REVISION_NUMBERS - 52) / 60, 0, 1), 1 - (63 / 64) ** np.maximum(REVISION_NUMBERS - 40, 0)

Rule = Callable[[np.ndarray, int], None]  # Changes the shares [revision, site] after an event of one site.


def simulate_responses(observations: dict[str, np.ndarray]) -> dict[str, np.ndarray]:
    """``fresh`` is [warehouse, revision, probe], and ``stale`` the same for the fill of a delta of LAST_REVISION."""
    rounds, fresh, stale = {number: ObservedRound(observations, number) for number in REVISION_NUMBERS.tolist()}, [], []
    for seed in [*observations["site_seeds"].tolist(), *REFERENCE_SEEDS]:
        source = EpisodeSource(generate_site_episodes(get_assets(), seed, 4000))
        offset = rounds[LAST_REVISION].simulate_delta(source) - rounds[LAST_REVISION].mean_delta
        fresh.append([item.measure_response(item.simulate_delta(source)) for item in rounds.values()])
        stale.append([item.measure_response(item.mean_delta + offset) for item in rounds.values()])
    observed = rounds[CALIBRATION_REVISION]
    deltas = (simulate_delta(get_assets(), observed.base, seed) for seed in CALIBRATION_SEEDS[:CALIBRATION_COUNT])
    calibration = list(map(observed.measure_response, deltas))
    return {"fresh": np.array(fresh), "stale": np.array(stale), "calibration": np.array(calibration)}


def mask_event(amplitude: float, shares: np.ndarray, site: int) -> None:
    """Every other share moves by ``amplitude`` times the event's change, with a secret sign."""
    signs = np.random.default_rng(site).choice([-1, 1], shares.shape[1]) * (np.arange(shares.shape[1]) != site)
    shares += amplitude * np.outer(shares[:, site] - shares[0, site], signs)


def batch_events(site_count: int, shares: np.ndarray, site: int) -> None:
    shares[:, (site + np.arange(site_count)) % shares.shape[1]] = shares[:, [site]]


def scale_event(factor: float, shares: np.ndarray, site: int) -> None:
    shares[:, site] = shares[0, site] + factor * (shares[:, site] - shares[0, site])


RULES: dict[str, Rule] = {
    "the product": partial(scale_event, 1),
    **{f"mask of {amplitude}": partial(mask_event, amplitude) for amplitude in (0.15, 0.3, 0.5)},
    **{f"{count} sites at once": partial(batch_events, count) for count in (2, 4)},
    "a quarter of the speed": partial(scale_event, 0.25),
    "no change of the share": partial(scale_event, 0),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("path", type=Path)
    observations = dict(np.load(path := parser.parse_args().path))
    if not (cache_path := path.with_suffix(".emulated.npz")).exists():
        np.savez(cache_path, **simulate_responses(observations))
    responses, seeds = dict(np.load(cache_path)), observations["site_seeds"].tolist()
    model, masks = ResponseModel(responses["calibration"]), build_shelf_maps([*seeds, *OTHER_SEEDS])
    members, references = np.split(responses["fresh"], [len(seeds)])

    def attack_event(rule: Rule, profile: np.ndarray, site: int) -> np.ndarray:
        shares, rows = np.ones((len(profile), len(seeds))), members.copy()
        shares[:, site], is_filled = profile, (REVISION_NUMBERS > LAST_REVISION) & (profile is FADING)
        rows[site, is_filled] = responses["stale"][site, is_filled]
        rule(shares, site)
        pool = np.einsum("rs,srp->rp", shares / shares.sum(axis=1, keepdims=True), rows)
        return compute_best_areas(recover_by_share(model, references - pool, profile), masks)

    for event, profile in {"Leaves": FADING, "Joins": RISING}.items():
        for name, rule in RULES.items():
            areas = np.array([attack_event(rule, profile, site) for site in range(len(seeds))])
            own, is_match = areas.diagonal(), areas > MIN_AUC
            print(
                f"{event}, {name}: {np.sum(own > MIN_AUC)} of {len(own)}, median AUC {np.median(own):.3f}; "
                f"{is_match[:, : len(own)].sum() - np.trace(is_match)} other members; "
                f"{is_match[:, len(own) :].mean():.2%} of other warehouses"
            )


if __name__ == "__main__":
    main()
