"""Why a round changed the model: what each delta contributed, and the likely causes of a regression."""

import math
import statistics
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE, Q24_ONE, Ratios
from coframe.protocol.rounds import RoundReport, Submission
from coframe.protocol.status import RoundSummary

# journal/explain.md compares these thresholds.
TRIM_DEVIATIONS = 3.0  # In median absolute deviations of all deltas.
OUTLIER_DEVIATIONS = 5.0  # In standard deviations of the deltas that the trim keeps.
MIN_COMPARISON_COUNT = 4
PARTICIPATION_DROP = 2 / 3


class Contribution(Struct, frozen=True):
    """One saved delta, in real units. A value is None if the delta was refused before it was measured."""

    site: str
    reason: str | None  # None if the delta was accepted.
    message: str | None
    rotation_degrees: float | None = None
    residual: float | None = None
    norm: float | None = None
    growth: float | None = None  # How much it lengthens the weights, as a fraction.
    weight: float = 0.0  # From 0 to 1.
    one_step_increase: float | None = None  # Of the validation ratio, with a fixed part of this delta applied.
    five_step_increase: float | None = None
    effect: float | None = None  # What it added to the mean of the round's two ratios; positive is harmful.


class Cause(Struct, frozen=True):
    kind: Literal["site", "revert", "configuration", "participation"]
    site: str | None
    effect: float | None
    description: str


class Explanation(Struct, frozen=True):
    summary: RoundSummary
    effect_method: Literal["estimated", "recomputed"]
    causes: list[Cause]  # The most likely first.
    contributions: list[Contribution]  # The outliers, then the other accepted ones by effect, then the refused ones.


def average_ratios(ratios: Ratios) -> float:
    return (ratios.one_step + ratios.five_step) / (2 * Q16_ONE)


def list_contributions(report: RoundReport, effects: Mapping[str, float] | None = None) -> list[Contribution]:
    """Return the ranked contributions. Without recomputed ``effects`` they are estimated from the verdicts."""
    contributions = [_convert_submission(submission) for submission in report.submissions]
    if effects is None:
        effects = _estimate_effects([item for item in contributions if item.reason is None])
    contributions = [replace(item, effect=effects.get(item.site)) for item in contributions]
    return sorted(contributions, key=lambda item: (item.reason or "", -(item.effect or 0), item.site))


def summarize_round(report: RoundReport, contributions: Sequence[Contribution]) -> RoundSummary:
    accepted = [item for item in contributions if item.reason is None]
    rotations = [item.rotation_degrees for item in accepted if item.rotation_degrees is not None]
    residuals = [item.residual for item in accepted if item.residual is not None]
    summary = RoundSummary(
        round=report.record.round_number,
        revision=report.revision.number if report.revision else None,
        base_revision=report.record.base_revision,
        skip_reason=report.skip.reason.value if report.skip else None,
        skip_message=report.skip.message if report.skip else None,
        accepted_count=len(accepted),
        refusals=dict(Counter(item.reason for item in contributions if item.reason is not None).most_common()),
        median_rotation_degrees=statistics.median(rotations) if rotations else None,
        median_residual=statistics.median(residuals) if residuals else None,
        max_residual=max(residuals, default=None),
    )
    if (metrics := report.metrics) is None:
        return summary
    return replace(
        summary,
        one_step_before=metrics.base_ratios.one_step / Q16_ONE,
        one_step_after=metrics.ratios.one_step / Q16_ONE,
        five_step_before=metrics.base_ratios.five_step / Q16_ONE,
        five_step_after=metrics.ratios.five_step / Q16_ONE,
        drift_degrees=metrics.to_genesis.degrees,
        latent_rms=metrics.latent_rms / Q16_ONE,
    )


def explain_round(
    report: RoundReport,
    previous: RoundReport | None = None,
    config_changes: Sequence[str] = (),
    effects: Mapping[str, float] | None = None,
) -> Explanation:
    """``previous`` is the report of the parent revision, and ``config_changes`` describes what changed since."""
    contributions = list_contributions(report, effects)
    summary = summarize_round(report, contributions)
    causes = _list_site_causes([item for item in contributions if item.reason is None])
    # An outlier that the gates damped has almost no effect, but it is the site to look at.
    outliers = {cause.site for cause in causes}
    contributions.sort(key=lambda item: item.site not in outliers)
    record = report.record
    if record.base_revision != record.parent_revision:
        description = f"a revert: the round started from revision {record.base_revision}, not {record.parent_revision}"
        causes.append(Cause("revert", None, None, description))
    if config_changes:
        causes.append(Cause("configuration", None, None, f"the configuration changed: {'; '.join(config_changes)}"))
    previous_count = sum(item.verdict.refusal is None for item in previous.submissions) if previous else 0
    if summary.accepted_count < PARTICIPATION_DROP * previous_count:
        description = f"{summary.accepted_count} deltas were accepted, down from {previous_count}"
        causes.append(Cause("participation", None, None, description))
    return Explanation(summary, "estimated" if effects is None else "recomputed", causes, contributions)


def _convert_submission(submission: Submission) -> Contribution:
    refusal, measured = submission.verdict.refusal, submission.verdict.measurements
    contribution = Contribution(
        submission.commitment.message.participant,
        refusal.reason.value if refusal else None,
        refusal.message if refusal else None,
    )
    if measured is None:
        return contribution
    return replace(
        contribution,
        rotation_degrees=measured.rotation_degrees,
        residual=measured.residual / Q16_ONE,
        norm=measured.norm / Q24_ONE,
        growth=measured.growth / Q16_ONE,
        weight=measured.weight / FULL_WEIGHT,
        one_step_increase=None if measured.one_step_increase is None else measured.one_step_increase / Q16_ONE,
        five_step_increase=None if measured.five_step_increase is None else measured.five_step_increase / Q16_ONE,
    )


def _average_increases(contribution: Contribution) -> float:
    return ((contribution.one_step_increase or 0) + (contribution.five_step_increase or 0)) / 2


def _estimate_effects(accepted: Sequence[Contribution]) -> dict[str, float]:
    """Return each delta's share of the update, times how much more it raises the error than the median delta.

    An honest delta alone usually raises the error too, because it fits one site. Only the excess is its own harm.
    """
    if not accepted:
        return {}
    median = statistics.median(map(_average_increases, accepted))
    total_weight = sum(item.weight for item in accepted)
    return {item.site: item.weight / total_weight * (_average_increases(item) - median) for item in accepted}


def compute_outlier_threshold(values: Sequence[float], deviation_count: float = OUTLIER_DEVIATIONS) -> float:
    """Return the value above which a delta stands out. The trim keeps a harmful minority from widening the spread."""
    median = statistics.median(values)
    trim_limit = median + TRIM_DEVIATIONS * statistics.median(abs(value - median) for value in values)
    kept = [value for value in values if value <= trim_limit]
    if len(kept) < MIN_COMPARISON_COUNT:
        return math.inf
    return statistics.fmean(kept) + deviation_count * statistics.stdev(kept)


def _list_site_causes(ranked_accepted: Sequence[Contribution]) -> list[Cause]:
    if not ranked_accepted:
        return []
    increases = [_average_increases(item) for item in ranked_accepted]
    median = statistics.median(increases)
    threshold = compute_outlier_threshold(increases)
    return [
        Cause(
            "site",
            item.site,
            item.effect,
            f"{increase:+.3f} error at the gate against a median of {median:+.3f}, weight {item.weight:.3f}",
        )
        for item, increase in zip(ranked_accepted, increases, strict=True)
        if increase > threshold
    ]
