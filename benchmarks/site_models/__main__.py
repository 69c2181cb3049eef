"""Measure what shows and repairs a model that fails on a site's camera. Without --real-logs, the logs are synthetic."""

import argparse
from pathlib import Path

from benchmarks.site_models import adaptation, camera, live

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("experiment", choices=("adaptation", "camera", "naming", "times", "delay"))
parser.add_argument("--output-directory", type=Path, required=True, help="For the generated logs and the pool.")
parser.add_argument("--real-logs", type=Path, help="Logs of about 90 episodes.")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--threads", type=int, default=2, help="For adaptation and camera.")
parser.add_argument("--degrees", type=float, default=0, help="For naming: the rotation of one site's camera.")
parser.add_argument("--rounds", type=int, default=3, help="For naming and delay.")
parser.add_argument("--preset", default="small", help="For times.")
arguments = parser.parse_args()
logs, directory, seed = arguments.real_logs, arguments.output_directory, arguments.seed
directory.mkdir(parents=True, exist_ok=True)
if arguments.experiment == "naming":
    live.measure_naming(logs, directory, seed, arguments.degrees, arguments.rounds)
elif arguments.experiment == "times":
    live.measure_times(logs, directory, arguments.preset)
elif arguments.experiment == "delay":
    live.measure_delay(directory, arguments.rounds)
elif arguments.experiment == "camera":
    if logs is None:
        parser.error("camera needs --real-logs")
    camera.compare_views(logs, directory, seed, arguments.threads)
elif logs:
    case = adaptation.create_real_case(logs, directory, seed, arguments.threads)
    adaptation.compare_models(*case, seed, arguments.threads)
else:
    adaptation.compare_models(*adaptation.create_synthetic_case(seed, arguments.threads), seed, arguments.threads)
