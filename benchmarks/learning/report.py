"""Stored results, Markdown tables and the plot. A cell lists one figure for each seed."""

from collections.abc import Callable, Iterable
from pathlib import Path

import msgspec
import numpy as np
from matplotlib.figure import Figure

from benchmarks.learning.pools import HONEST_SITE_COUNT, Trajectory
from benchmarks.learning.runs import ATTACKS

Results = dict[tuple[str, int], Trajectory]  # By label and seed.
Column = Callable[[Trajectory, Trajectory], object]  # Of a run and its control.


def load_results(directory: Path, section: str) -> Results:
    path = directory / f"{section}.jsonl"
    lines = msgspec.json.Decoder(tuple[str, int, Trajectory]).decode_lines(path.read_bytes()) if path.exists() else []
    return {(label, seed): trajectory for label, seed, trajectory in lines}


def save_result(directory: Path, section: str, label: str, seed: int, trajectory: Trajectory) -> None:
    results = load_results(directory, section) | {(label, seed): trajectory}
    directory.mkdir(parents=True, exist_ok=True)
    lines = [(*key, results[key]) for key in sorted(results)]
    (directory / f"{section}.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(lines))


def _format_ratios(round_index: int) -> Column:
    return lambda run, _: f"{run.one_step[round_index]:.3f} / {run.five_step[round_index]:.3f}"


def _format_planning(index: int) -> Column:
    return lambda run, _: " / ".join(f"{rate:.0%}" for rate in run.planning[index].values())


def _format_relative_weights(run: Trajectory, _: Trajectory) -> str:
    majority, others = np.split(run.mean_weights, [HONEST_SITE_COUNT])
    return " ".join(f"{weight:.2f}" for weight in others / majority.mean())


_COUNTS: dict[str, Column] = {
    "Refused": lambda run, _: run.majority_refusal_count + sum(run.minority_refusals.values()),
    "Skipped / halved / reverted": lambda run, _: f"{run.skipped_count} / {run.halved_count} / {run.reverted_count}",
}
_ATTACK_COLUMNS: dict[str, Column] = {
    "Kept, 1 step": lambda run, control: f"{run.compute_kept_share(control)[0]:.0%}",
    "Kept, 5 steps": lambda run, control: f"{run.compute_kept_share(control)[1]:.0%}",
    "Weight": lambda run, _: f"{run.minority_share:.0%}",
    "Planning": _format_planning(-1),
    "Honest refused": lambda run, _: run.majority_refusal_count,
    "Least reputation, honest / others": lambda run, _: f"{run.min_reputation:.2f} / {run.min_minority_reputation:.2f}",
    "Named, honest / others": lambda run, _: " / ".join(f"{share:.0%}" for share in run.named_shares),
}
_COLUMNS: dict[str, dict[str, Column]] = {
    "rotation": {
        "Genesis": _format_ratios(0),
        "Round 22": _format_ratios(22),
        "Round 32": _format_ratios(32),
        "Shuffled actions": lambda run, _: f"{run.shuffled[32]:.2f}",
        "Planning at the genesis": _format_planning(0),
        "At round 22": _format_planning(1),
        "At round 32": _format_planning(2),
        "Largest regression": lambda run, _: f"{max(run.one_step - np.minimum.accumulate(run.one_step)):.3f}",
    },
    "full": {"Genesis": _format_ratios(0), "Last round": _format_ratios(-1)},
    "attacks": _ATTACK_COLUMNS,
    "large": _ATTACK_COLUMNS,
    "few": _ATTACK_COLUMNS,
    "honest": {
        "Last round": _format_ratios(-1),
        "Relative weights of the last sites": _format_relative_weights,
        "Largest measurements": lambda run, _: " ".join(f"{value:.3f}" for value in run.largest_measurements.values()),
    },
}


def format_table(section: str, labels: Iterable[str], results: Results) -> str:
    """In a section of attacks, the first of ``labels`` is the control. A label without results has no row."""
    columns, (control, *others) = _COLUMNS[section] | _COUNTS, labels
    has_control = _COLUMNS[section] is _ATTACK_COLUMNS
    rows = [["Run", *columns], ["---"] * (len(columns) + 1)]
    for label in (control, *others):
        seeds = [seed for name, seed in results if name == label and (not has_control or (control, seed) in results)]
        pairs = [(results[label, seed], results[control if has_control else label, seed]) for seed in seeds]
        if pairs:
            rows.append([label, *(", ".join(str(column(*pair)) for pair in pairs) for column in columns.values())])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def draw_plot(rotation: Results, attacks: Results, path: Path) -> None:
    """Plot the first seed."""
    panels = {
        "Sites in their own frame": rotation,
        "6 of 20 sites attack": {key: run for key, run in attacks.items() if key[0] in ATTACKS},
    }
    figure = Figure((12, 4), layout="constrained")
    for axes, (title, results) in zip(figure.subplots(1, len(panels)), panels.items(), strict=True):
        axes.set(title=title, xlabel="Round", ylabel="Held-out 1-step feature ratio")
        for (label, seed), run in results.items():
            if seed == min(key[1] for key in results):
                axes.plot(run.one_step, label=label)
        if results:
            axes.legend(fontsize="small")
    path.parent.mkdir(parents=True, exist_ok=True)
    figure.savefig(path, dpi=90)
