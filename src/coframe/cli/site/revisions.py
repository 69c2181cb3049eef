"""``coframe site evaluate`` and ``finetune``."""

from collections.abc import Sequence
from pathlib import Path

import click
from msgspec.structs import replace

from coframe.cli.client import fetch_revision, run_with_client
from coframe.cli.interrupts import interrupt_immediately
from coframe.cli.output import format_number, print_json, print_table, reserve_standard_output
from coframe.cli.site.settings import load_site_settings
from coframe.client.transport import PoolClient
from coframe.datasets.held_out import MIN_EPISODE_COUNT
from coframe.site.declaration import load_settings
from coframe.site.revision_commands import RevisionScore, TuningResult, evaluate_revisions, write_tuned_revision
from coframe.site.settings import SiteSettings, has_same_sources
from coframe.storage.output_files import MODEL_EXPORT_SIGNATURE, check_output_path


def _load_local_settings(
    directory: Path, data: tuple[Path, ...], episodes: str | None = None
) -> tuple[SiteSettings, bool]:
    """Return the settings of a command that discloses nothing, and whether ``data`` is not the site's own logs."""
    settings, configured = load_site_settings(directory, data, episodes), load_settings(directory)
    is_other_data = bool(data and configured.sources) and not has_same_sources(settings, configured)
    if is_other_data or episodes:  # The site's own options name episodes of its own selection.
        selected = settings.logs.episodes if episodes else ()
        settings = replace(settings, logs=replace(settings.logs, episodes=selected, held_out=()))
    return settings, is_other_data


def _format_ratio(score: RevisionScore, ratio: float, standard_error: float | None) -> str:
    error = "?" if standard_error is None else format_number(standard_error)
    return f"{format_number(ratio)} ± {error}" if score.is_sample else f"{format_number(ratio)}"


@interrupt_immediately()
def compare_revisions(
    revisions: Sequence[int],
    directory: Path,
    data: tuple[Path, ...],
    episodes: str | None,
    max_window_count: int,
    as_json: bool,
) -> None:
    settings, is_other_data = _load_local_settings(directory, data, episodes)
    uses_held_out = not episodes and not is_other_data
    scores = run_with_client(
        directory,
        lambda pool: evaluate_revisions(
            pool, directory, settings, revisions, uses_held_out, max_window_count, is_other_data
        ),
    )
    if uses_held_out and not all(score.is_held_out for score in scores):
        click.echo(
            f"warning: the site holds no episode out, which takes {MIN_EPISODE_COUNT} episodes and a tenth more than "
            "min_transition_count, so these ratios come from its training episodes and are too low; pass --data or "
            "--episodes for other logs, or set `held_out` under [logs]",
            err=True,
        )
    if as_json:
        print_json(scores)
        return
    rows = [
        (
            score.revision,
            score.revision_hash[:16],
            score.measure,
            _format_ratio(score, score.one_step_ratio, score.one_step_standard_error),
            _format_ratio(score, score.five_step_ratio, score.five_step_standard_error),
            *map(format_number, (score.shuffled_ratio, score.rotated_ratio, score.rotated_five_step_ratio)),
        )
        for score in scores
    ]
    columns = [
        ">revision",
        "hash",
        "measure",
        ">1-step ratio",
        ">5-step ratio",
        ">shuffled actions",
        ">rotated actions",
        ">rotated 5-step",
    ]
    last = scores[-1]
    subject = "held-out episodes" if last.is_held_out else "selected episodes"
    print_table(columns, rows, f"A sample of the {subject}" if last.is_sample else f"All {subject}")
    if last.is_sample:
        click.echo(
            f"Scored {last.window_count:,} random windows of {last.total_window_count:,}; ± is one standard error. "
            "Raise --max-window-count to score more."
        )
    else:
        click.echo(f"Scored all {last.window_count:,} readable windows.")
    if last.is_held_out and not settings.logs.held_out:
        click.echo("The score is approximate: an edited copy of a held-out episode can be among the training episodes.")
    click.echo("A ratio is the prediction error divided by the error of predicting no change. Lower is better.")
    if last.has_camera_adapter:
        click.echo("The frames pass through the site's camera adapter, as in its deltas and exports.")
    if any(score.measure == "latent" for score in scores):
        click.echo("A latent ratio belongs to a model without a decoder, and is not comparable with a feature ratio.")
    if revisions := [score.revision for score in scores if score.ignores_actions]:
        click.echo(
            f"warning: revisions {', '.join(map(str, revisions))} predict as well with shuffled actions; check with "
            "`coframe data preview` that the actions are paired with their frames",
            err=True,
        )


@interrupt_immediately()
def fine_tune_revision(
    output_path: Path, directory: Path, data: tuple[Path, ...], revision: int | None, as_json: bool
) -> None:
    settings, is_other_data = _load_local_settings(directory, data)
    check_output_path(output_path, MODEL_EXPORT_SIGNATURE)

    async def tune_revision(pool: PoolClient) -> TuningResult:
        published = await fetch_revision(pool, revision)
        return await write_tuned_revision(pool, directory, settings, published, output_path, is_other_data)

    result = run_with_client(directory, tune_revision)
    reserve_standard_output(output_path)
    if as_json:
        print_json(result)
        return
    changes = f"{result.step_count:,} steps{' and an action rotation' * result.has_action_rotation}"
    click.echo(f"Wrote revision {result.revision} to {output_path}, tuned with {changes}.")
    click.echo(
        f"1-step ratio on {result.held_out_episode_count} held-out episodes: "
        f"{result.published_ratio:.3f} as published, {result.tuned_ratio:.3f} tuned."
    )
    if result.tuned_ratio >= 1:
        click.echo(
            "warning: on the held-out episodes, the tuned model is no better than predicting no change, so they could "
            "not guide the tuning; check the logs with `coframe data preview`, or record more episodes",
            err=True,
        )
