"""The demo: a real pool, and beside it the same sites with a plain average as the control."""

from pathlib import Path

import numpy as np
from msgspec import Struct

from coframe.aggregation.definition import PoolDefinition
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.protocol.config_files import convert_config
from coframe.protocol.encoding import decode_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.gate_config import Q16_ONE
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.status import RoundSummary
from coframe.replay.bundle import Bundle
from coframe.replay.contributions import list_contributions
from coframe.replay.explanation import summarize_round
from coframe.simulation.calibration import StageCallback
from coframe.simulation.federation import Federation, TrainingSite, create_plain_average
from coframe.simulation.public_data import generate_held_out_episodes
from coframe.testbed.contributors import create_contributor, generate_site_episodes
from coframe.testbed.options import SimulationOptions
from coframe.testbed.population import draw_population
from coframe.testbed.progress import ProgressEvent, RoundFinished
from coframe.testbed.runner import run_simulation
from coframe.testbed.workload import Behavior, Workload

PLOT_NAME = "held-out-error.png"
OUTPUT_NAMES = (PLOT_NAME, "bundle", "summary.json", "history.jsonl", "pool", "logs")
FORGERS = (Behavior.RANDOM_DELTA, Behavior.SHEARED_FRAME)
STAGE_NAMES = {
    "pre-training": "Pre-training the genesis",
    "calibrating": "Calibrating the gates",
    "nodes": "Starting the nodes",
    "replay": "Replaying the history",
}


class DemoRound(Struct, frozen=True):
    summary: RoundSummary
    revision_hash: str | None
    held_out_ratio: float
    unaligned_held_out_ratio: float
    shuffled_ratio: float | None  # With shuffled actions, on the round's validation sample.


class DemoResult(Struct, frozen=True):
    genesis_held_out_ratio: float
    rounds: list[DemoRound]


def build_workload(node_count: int, site_count: int, round_count: int, seed: int) -> Workload:
    groups = [
        {"behavior": Behavior.ROTATED_FRAME, "count": site_count // 3},
        {"behavior": Behavior.STRAGGLER, "count": 1, "strength": 0.5},
        *({"behavior": behavior, "count": 1} for behavior in FORGERS),
    ]
    tables = {
        "seed": seed,
        "pool": {"node_count": node_count, "quorum": site_count // 2},
        "run": {"participant_count": site_count, "round_count": round_count},
        "group": groups,
    }
    return convert_config(tables, Workload, "the demo's options")


def run_demo_pool(workload: Workload, output_directory: Path, on_stage: StageCallback) -> DemoResult:
    """Write ``OUTPUT_NAMES``. Raises ``IntegrityError`` if the pool broke a promise or its replay differs."""
    finished_rounds: list[RoundFinished] = []

    def record_event(event: ProgressEvent) -> None:
        if isinstance(event, RoundFinished):
            finished_rounds.append(event)
        elif event.stage in STAGE_NAMES:
            on_stage(STAGE_NAMES[event.stage], event.completed, event.total)
        if isinstance(event, RoundFinished) or event.stage.startswith("round"):
            on_stage("Training, auditing, combining", len(finished_rounds), workload.run.round_count)

    summary = run_simulation(workload, SimulationOptions(output_directory=output_directory), record_event)
    if summary.violations or not summary.replay_matches:
        causes = "; ".join(violation.message for violation in summary.violations) or "replay does not match"
        raise IntegrityError(f"the demo's pool failed its checks: {causes}")

    unaligned_ratios = _run_plain_average(workload, Bundle(output_directory / "bundle"), on_stage)
    rounds, ratio = [], summary.genesis_held_out_ratio
    for event, item, unaligned_ratio in zip(finished_rounds, summary.rounds, unaligned_ratios, strict=True):
        ratio = ratio if item.held_out_ratio is None else item.held_out_ratio
        round_summary = summarize_round(event.report, list_contributions(event.report))
        metrics = event.report.metrics
        shuffled_ratio = metrics.ratios.shuffled / Q16_ONE if metrics and metrics.ratios.shuffled else None
        rounds.append(DemoRound(round_summary, item.revision_hash, ratio, unaligned_ratio, shuffled_ratio))
    result = DemoResult(summary.genesis_held_out_ratio, rounds)
    _plot_errors(result, workload, output_directory / PLOT_NAME)
    return result


def _run_plain_average(workload: Workload, bundle: Bundle, on_stage: StageCallback) -> list[float]:
    """Return the held-out ratios without alignment. The forgers are left out, so that only the frames do harm."""
    genesis = bundle.revisions[0].message
    config = decode_message(bundle.read_blob(genesis.config), PoolConfig)
    weights = np.frombuffer(bundle.read_blob(genesis.weights), "<i4")
    definition = PoolDefinition(config, bytes(bundle.read_blob(config.assets)), weights)
    federation = Federation(definition, workload.seed, gates=create_plain_average(config.gates))
    sites = []
    for profile in draw_population(workload):
        if profile.behavior not in FORGERS:
            episodes = generate_site_episodes(profile, federation.assets)
            contributor = create_contributor(profile, episodes, config.model.get_latent_width(), 1)
            sites.append(TrainingSite(contributor.source, contributor.frame))
    held_out, ratios = generate_held_out_episodes(federation.assets.stem), []
    for index in range(workload.run.round_count):
        federation.run_round(sites)
        ratios.append(measure_held_out_ratios(config.model, federation.weights, held_out).one_step)
        on_stage("Control run without alignment", index + 1, workload.run.round_count)
    return ratios


def _plot_errors(result: DemoResult, workload: Workload, path: Path) -> None:
    from matplotlib.figure import Figure
    from matplotlib.ticker import MaxNLocator

    figure = Figure(figsize=(7, 4), dpi=130, layout="constrained")
    axes = figure.subplots()
    for label, color, ratios in (
        ("Plain average", "#c96a00", [item.unaligned_held_out_ratio for item in result.rounds]),
        ("With alignment", "#1f66c1", [item.held_out_ratio for item in result.rounds]),
    ):
        axes.plot([result.genesis_held_out_ratio, *ratios], marker="o", markersize=4, color=color, label=label)
    rotated_count = sum(group.count for group in workload.group if group.behavior is Behavior.ROTATED_FRAME)
    axes.set_title(f"{rotated_count} of {workload.run.participant_count} sites train in their own latent frame")
    axes.set_xlabel("Round")
    axes.set_ylabel("Held-out 1-step feature ratio\n(1 = predicting no change)")
    axes.set_ylim(0, 1.08 * axes.get_ylim()[1])
    axes.xaxis.set_major_locator(MaxNLocator(integer=True))
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(axis="y", alpha=0.3)
    axes.legend(frameon=False)
    figure.savefig(path)
