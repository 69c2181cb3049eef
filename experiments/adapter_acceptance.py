"""What tells a needed camera adapter from a needless one. See journal/bugs/needless-camera-adapter.md.

python -m experiments.adapter_acceptance --seed 1

For each view, it prints the factors by which a fitted adapter changes the held-out ratio and the pixel error.
"""

import argparse
import json

import numpy as np

from benchmarks.learning.pools import MODEL, create_honest_sites, get_definition
from benchmarks.site_models.views import generate_clips
from coframe.model.network import Network
from coframe.simulation.federation import Federation
from coframe.site.action_rotation import measure_one_step_ratio
from coframe.site.camera_fitting import CameraFitter, _Sample

HALF_PIXEL = np.array([0, 0, 1 / 16] * 2 + [0] * 9)
VIEWS = {"upright": (0, 1), "15 degrees": (15, 1), "half contrast": (0, 0.5), "twice the contrast": (0, 2)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sites", type=int, default=6)
    parser.add_argument("--views", nargs="+", default=list(VIEWS))
    options = parser.parse_args()
    pool, sites = Federation(get_definition(), options.seed, 1), create_honest_sites(6, options.seed)
    for _ in range(2):
        pool.run_round(sites)
    network, public = Network(MODEL, pool.weights), measure_one_step_ratio(MODEL, pool.weights, pool.assets.validation)
    fitter = CameraFitter(network, len(pool.weights), pool.assets)
    for index in range(options.sites):
        for name in options.views:
            clips = generate_clips(100 * options.seed + index, *VIEWS[name])
            adapter, sample = fitter.fit_adapter(clips[:128]), _Sample(pool.assets, clips[128:], 1024)
            before, smoothed, after = (
                np.array([item @ item for item in sample.compute_errors(network, np.array(parameters))], float)
                for parameters in (fitter._identity, fitter._identity + HALF_PIXEL, adapter.parameters)
            )
            row = {"view": name, "excess": round(before[0] - public, 3), "factors": (after / before).round(3).tolist()}
            row["smoothed factors"] = (smoothed / before).round(3).tolist()
            print(json.dumps(row | {"parameters": np.round(adapter.parameters[0], 2).tolist()}), flush=True)


if __name__ == "__main__":
    main()
