"""Why a round changed the model: what each delta contributed, and the likely causes of a regression."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import Literal

from msgspec import UNSET, Struct
from msgspec.structs import replace

from coframe.aggregation.result_check import INCONCLUSIVE_CHECK_ADVICE, OBJECTION_ADVICE, STALE_EPISODES_ADVICE
from coframe.formats.version3.result_check import MAX_REVERT_COUNT, is_best_released
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import FULL_WEIGHT, MIN_ACTION_GAP, Q16_ONE, Ratios
from coframe.protocol.rounds import RoundReport, select_accepted
from coframe.protocol.site_errors import SiteError, assess_reports
from coframe.protocol.status import RoundSummary
from coframe.replay.contributions import Contribution
from coframe.replay.contributions import list_contributions as list_contributions
from coframe.replay.names import format_names, join_names
from coframe.replay.outliers import MIN_REGRESSION_EXCESS, compute_outlier_threshold
from coframe.replay.round_facts import MAX_LATE_ROUND_COUNT, RoundFacts

PARTICIPATION_DROP = 2 / 3
MIN_COALITION_SIZE = 2


class Cause(Struct, frozen=True):
    kind: Literal["site", "coalition", "absence", "refusal", "configuration", "conversion", "participation", "unknown"]
    site: str | None
    effect: float | None
    description: str


class Explanation(Struct, frozen=True):
    summary: RoundSummary
    effect_method: Literal["estimated", "recomputed"]
    causes: list[Cause]  # The most likely first.
    contributions: list[Contribution]  # The outliers, then the other accepted ones by effect, then the refused ones.
    absent_sites: list[str]  # On the roster, and neither saved a delta nor were refused.
    notes: list[str]  # Facts that are no cause.
    coalition: list[str]  # The sites whose deltas the spectral filter singles out as a group.
    site_errors: list[SiteError]  # Of the head after the round, as the sites report them.
    unreported_sites: list[str]  # On the roster, and in neither ``site_errors`` nor ``expired_sites``.
    expired_sites: list[str] = []  # Their current report has only scores of other revisions, including a later one.
    fill_weights: dict[str, float] = {}  # By site: the weight, from 0 to 1, with which its earlier delta counted.

    @property
    def causes_heading(self) -> str:
        if self.summary.is_converted and not self.summary.skip_reason:
            return "Not comparable with earlier revisions"
        if self.summary.is_regression:
            return "Likely causes of the regression"
        return "Why the round was skipped" if self.summary.skip_reason else "No regression, but note"


def average_ratios(ratios: Ratios) -> float:
    return (ratios.one_step + ratios.five_step) / (2 * Q16_ONE)


def has_own_base(report: RoundReport) -> bool:
    """Return whether the round started from a conversion or a widening of its base revision."""
    is_lost = report.skip is not None and report.skip.reason == Reason.ROUND_LOST  # Its record is a placeholder.
    return not is_lost and report.record.base_weights.round_number == report.record.round_number


def summarize_round(
    report: RoundReport, contributions: Sequence[Contribution], base_version: int | None = None
) -> RoundSummary:
    """``base_version`` is the base revision's format version. Only the conversion from version 1 is lossy."""
    accepted = [item for item in contributions if item.reason is None]
    rotations = [item.rotation_degrees for item in accepted if item.rotation_degrees is not None]
    residuals = [item.residual for item in accepted if item.residual is not None]
    summary = RoundSummary(
        round=report.record.round_number,
        revision=report.revision.number if report.revision else None,
        base_revision=report.record.base_revision,
        is_converted=base_version == 1 and has_own_base(report),
        skip_reason=report.skip.reason.value if report.skip else None,
        skip_message=report.skip.message if report.skip else None,
        accepted_count=len(accepted),
        refusals=dict(Counter(item.reason for item in contributions if item.reason is not None).most_common()),
        median_rotation_degrees=statistics.median(rotations) if rotations else None,
        median_residual=statistics.median(residuals) if residuals else None,
        max_residual=max(residuals, default=None),
        last_verdict_at_s=max((item.decided_at_ms // 1000 for item in report.submissions), default=0) or None,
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
        shuffled_after=None if metrics.ratios.shuffled is UNSET else metrics.ratios.shuffled / Q16_ONE,
    )


def explain_round(facts: RoundFacts, effects: Mapping[str, float] | None = None) -> Explanation:
    contributions = list_contributions(facts.report, effects, facts.gates)
    saved_sites = {item.site for item in contributions}
    attempts = {item.site: item for item in facts.attempts if item.site not in saved_sites}
    contributions += [attempts[site] for site in sorted(attempts)]
    summary = summarize_round(facts.report, contributions, facts.base_version)
    absent_sites = sorted(set(facts.roster) - {item.site for item in contributions})
    causes = []
    if facts.report.metrics is not None:
        causes = _list_change_causes(facts, summary, [item for item in contributions if item.reason is None])
    elif summary.skip_reason == Reason.BELOW_QUORUM:
        causes = _list_absence_causes(facts, absent_sites)
        causes += [Cause("refusal", item.site, None, item.describe_outcome()) for item in contributions if item.reason]
    notes = _list_regression_notes(facts) + _list_notes(facts.report, summary)
    coalition = facts.report.review.list_coalition() if facts.report.review else []
    if len(coalition) < MIN_COALITION_SIZE:
        coalition = []
    elif _may_coalition_be_cause(facts.report, coalition, contributions):
        causes = [cause for cause in causes if cause.kind != "unknown"] + [_describe_coalition(coalition)]
    else:
        reason = "they raise the error less than the others" if facts.report.metrics else "nothing was combined"
        notes.append(f"The deltas of {format_names(coalition)} share a direction of their own, but {reason}.")
    if summary.is_converted:
        description = (
            f"the upgrade converted revision {summary.base_revision} to a new model, which loses what it had learned "
            "of the dynamics; the change of the error shows only how much of that this round recovered"
        )
        causes.insert(0, Cause("conversion", None, None, description))
    # An outlier that the gates damped has almost no effect, but it is the site to look at.
    outliers = {cause.site for cause in causes if cause.kind == "site"}
    contributions.sort(key=lambda item: item.site not in outliers)
    head = facts.report.record.parent_revision if summary.revision is None else summary.revision
    site_errors = assess_reports(facts.error_reports, head)
    unknown_sites = set(facts.roster) - {error.site for error in site_errors}
    expired_sites = unknown_sites & {report.site for report in facts.error_reports if report.newest_revision > head}
    return Explanation(
        summary,
        "estimated" if effects is None else "recomputed",
        causes,
        contributions,
        absent_sites,
        notes,
        coalition,
        site_errors,
        sorted(unknown_sites - expired_sites),
        sorted(expired_sites),
        _list_fill_weights(facts.report),
    )


def _list_fill_weights(report: RoundReport) -> dict[str, float]:
    """Return the weights in descending order. A skipped round has combined no fill into a revision."""
    weights = (report.review.fill_weights or {}) if report.review and report.revision else {}
    return {site: weights[site] / FULL_WEIGHT for site in sorted(weights, key=lambda site: (-weights[site], site))}


def _list_absence_causes(facts: RoundFacts, absent_sites: Sequence[str]) -> list[Cause]:
    """Use only stored records, so that no later change of a member changes the causes."""
    causes, number = [], facts.report.record.round_number
    if len(facts.roster) < facts.report.record.quorum:
        description = f"the roster has {len(facts.roster)} sites; enroll or reinstate more, or lower the quorum"
        causes.append(Cause("participation", None, None, description))
    affiliations, sites_by_label = facts.report.affiliations or {}, defaultdict(list)
    for name in (item.participant for item in facts.report.submissions if item.is_accepted):
        if name in affiliations:
            sites_by_label[affiliations[name].label].append(name)
    causes += [
        Cause("participation", None, None, f"one organization, which counts once: {format_names(names)}")
        for names in sites_by_label.values()
        if len(names) > 1
    ]
    suspended = {
        name
        for name, standing in facts.report.standings.items()
        if name not in facts.roster and standing.last_offense_round < number <= standing.suspended_until_round
    }
    removed = set(facts.base_roster or ()) - set(facts.roster) - suspended
    for state, names in (("revoked or invited again", removed), ("suspended", suspended)):
        if names:
            causes.append(Cause("participation", None, None, f"{state}, so not on the roster: {format_names(names)}"))
    return causes + [Cause("absence", site, None, "on the roster, but saved no delta") for site in absent_sites]


def _may_coalition_be_cause(report: RoundReport, sites: Sequence[str], contributions: Sequence[Contribution]) -> bool:
    """Beside a harmful majority, the honest deltas form the group. They raise the error far less than the others."""
    accepted = [item for item in contributions if item.reason is None]
    group_median = _compute_median_increase(item for item in accepted if item.site in sites)
    other_median = _compute_median_increase(item for item in accepted if item.site not in sites)
    return report.metrics is not None and group_median > other_median - MIN_REGRESSION_EXCESS


def _describe_coalition(sites: Sequence[str]) -> Cause:
    description = (
        f"these sites oppose the others, or push the update in a direction of their own: {join_names(sites)}. "
        "Unusual scenes or a coalition can cause that. From eight sites on, they lose weight in the next rounds"
    )
    return Cause("coalition", None, None, description)


def _list_change_causes(facts: RoundFacts, summary: RoundSummary, accepted: Sequence[Contribution]) -> list[Cause]:
    sites = {item.site for item in accepted}
    previous_sites = (
        {item.participant for item in select_accepted(facts.previous.submissions)} if facts.previous else sites
    )
    new_sites = _select_new_sites(facts, sites)
    causes = _list_site_causes(accepted, new_sites, summary.is_regression)
    if summary.is_regression and not causes and (names := _select_worse_sites(accepted, new_sites)):
        description = (
            f"sites joined since revision {summary.base_revision}, and raise the error at the gate more than the "
            f"others: {format_names(names)}"
        )
        causes.append(Cause("participation", None, None, description))
    elif summary.is_regression:
        causes = _list_majority_causes(facts, accepted) or causes
    # The schedule and the quorum act only through the participation, which has a cause of its own.
    if changes := [change for change in facts.config_changes if change.startswith(("recipe.", "gates.", "model"))]:
        causes.append(Cause("configuration", None, None, f"the configuration changed: {'; '.join(changes)}"))
    if len(sites) < PARTICIPATION_DROP * len(previous_sites):
        description = f"{len(sites)} deltas were accepted, down from {len(previous_sites)}"
        other_changes = [change for change in facts.config_changes if change not in changes]
        causes.append(Cause("participation", None, None, "; ".join([description, *other_changes])))
    if summary.is_regression and not causes:
        causes.append(Cause("unknown", None, None, _describe_unknown_cause(facts, accepted)))
    return causes


def _compute_median_increase(items: Iterable[Contribution]) -> float:
    return statistics.median([item.mean_increase for item in items] or [0])


def _select_new_sites(facts: RoundFacts, sites: set[str]) -> set[str]:
    """A site that missed the base revision's round, or was refused or suspended in it, is not new."""
    if facts.previous is None or facts.base_roster is None:
        return set()
    return sites - set(facts.base_roster) - facts.previous.standings.keys()


def _select_worse_sites(accepted: Sequence[Contribution], names: set[str]) -> list[str]:
    """Return those of ``names`` whose delta raises the error more than the median delta of the other sites."""
    threshold = _compute_median_increase(item for item in accepted if item.site not in names) + MIN_REGRESSION_EXCESS
    return [item.site for item in accepted if item.site in names and item.mean_increase > threshold]


def _list_base_deltas(facts: RoundFacts) -> list[Contribution]:
    """Return the accepted deltas of the base revision's round."""
    return [item for item in list_contributions(facts.previous) if not item.reason] if facts.previous else []


def _list_majority_causes(facts: RoundFacts, ranked: Sequence[Contribution]) -> list[Cause]:
    """A harmful majority is the round's median, so compare it with the base revision's round, or with the calibration.

    If every delta is that high, the base or the configuration is the likelier cause.
    """
    limits = {}
    if facts.previous is not None:
        limit = compute_outlier_threshold([item.mean_increase for item in _list_base_deltas(facts)], True)
        limits[f"the deltas of round {facts.previous.record.round_number}"] = limit
    if facts.gates is not None:
        total = facts.gates.one_step.full_weight_limit + facts.gates.five_step.full_weight_limit
        limits["the calibration"] = total / (2 * Q16_ONE) + MIN_REGRESSION_EXCESS
    source, limit = min(limits.items(), key=lambda item: item[1], default=("", math.inf))
    high = [item for item in ranked if item.mean_increase > limit]
    if not len(high) < len(ranked) <= 2 * len(high):
        return []
    comparison = f"{len(high)} of {len(ranked)} deltas exceed {limit:+z.3f}, which is far above {source}"
    return [
        Cause("site", item.site, item.effect, f"{item.mean_increase:+.3f} error at the gate; {comparison}")
        for item in high
    ]


def _describe_unknown_cause(facts: RoundFacts, accepted: Sequence[Contribution]) -> str:
    median = _compute_median_increase(accepted)
    description = f"no known cause: no delta stands out from the median of {median:+z.3f} error at the gate"
    if facts.previous is not None and (items := _list_base_deltas(facts)):
        previous_median = _compute_median_increase(items)
        description += f", which was {previous_median:+z.3f} in round {facts.previous.record.round_number}"
    return f"{description}. None stands out if all deltas are harmful"


def _list_site_causes(ranked: Sequence[Contribution], new_sites: set[str], is_regression: bool) -> list[Cause]:
    increases = [item.mean_increase for item in ranked]
    threshold, median = compute_outlier_threshold(increases, is_regression), statistics.median(increases or [0])
    return [
        Cause(
            "site",
            item.site,
            item.effect,
            f"{item.mean_increase:+.3f} error at the gate against a median of {median:+z.3f}, weight {item.weight:.3f}"
            + (", new in this round" if item.site in new_sites else ""),
        )
        for item in ranked
        if item.mean_increase > threshold
    ]


def _list_regression_notes(facts: RoundFacts) -> list[str]:
    """The skip's own message has no figure of the withheld episodes, because every site reads it."""
    skip, metrics, limit = facts.report.skip, facts.report.metrics, facts.regression_limit
    if skip is None or skip.reason != Reason.REGRESSION or metrics is None or not metrics.regression or limit is None:
        return []
    return [
        f"The increase of the error, less twice its standard error, is {metrics.regression / Q16_ONE:.4f}; "
        f"gates.regression_limit is {limit:.4f}."
    ]


def _list_notes(report: RoundReport, summary: RoundSummary) -> list[str]:
    if summary.skip_reason == Reason.ROUND_LOST:  # Its placeholder record has the base of the next round.
        return []
    notes, record = [], report.record
    if record.base_revision == record.parent_revision and record.is_revert:
        notes.append(f"After a revert: the round started from revision {record.base_revision}, without momentum.")
    elif record.base_revision != record.parent_revision:
        is_automatic = record.get_history().reverts_to_best and not record.is_revert
        kind = "an automatic revert to the best revision" if is_automatic else "a revert"
        notes.append(
            f"After {kind}: the round started from revision {record.base_revision}, not {record.parent_revision}."
        )
    notes += [
        f"During this round, {item.participant} was refused for round {item.round_number}: {item.refusal.reason.value}."
        for item in report.refused_attempts or ()
        if record.round_number - item.round_number > MAX_LATE_ROUND_COUNT
    ]
    is_withheld = report.metrics is not None and report.metrics.is_withheld
    if (
        is_best_released(record.get_history())
        and report.revision is not None
        and not is_withheld
        and record.version < 5
    ):
        notes.append(
            f"{MAX_REVERT_COUNT} reverts gave no better result, so this round's result becomes the best revision. "
            "If it is worse at the sites, use `coframe pool revert`, and `coframe pool configure --validation-logs`."
        )
    if report.metrics is not None and report.metrics.stale_episodes:
        notes.append(f"The sites' vote overruled the check of the result. {STALE_EPISODES_ADVICE}")
    if report.metrics is not None and report.metrics.objection:
        notes.append(OBJECTION_ADVICE)
    if report.metrics is not None and report.metrics.is_inconclusive:
        notes.append(INCONCLUSIVE_CHECK_ADVICE)
    if summary.shuffled_after is not None and summary.shuffled_after - (summary.one_step_after or 0) < MIN_ACTION_GAP:
        notes.append(
            "The model ignores its actions: shuffling them hardly raises the error. "
            "Have the sites check with `coframe data preview` that their actions belong to their frames."
        )
    return notes
