"""Where the model fails or got worse, from the sites' scores.

A site's finding depends on its own scores alone, so a false report cannot name or hide another site.
journal/site-error-reports.md has the measurements behind the margins.
"""

import statistics
from collections.abc import Collection, Iterable, Sequence
from typing import Literal, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from coframe.protocol.error_reports import ErrorReport, HeldOutScore
from coframe.protocol.gate_config import Q16_ONE

MAX_REVISION_LAG = 3  # An older score says nothing about a revision.
WIDE_MARGIN = 0.3  # Over the public ratio. Sites with equal cameras reach 0.18.
NARROW_MARGIN = 0.15  # The same, if the ratio is 1 or more, or if an action rotation helps.
WORSE_MARGIN = 0.1  # Over the site's best earlier ratio.

Finding = Literal["failing", "worse", "unlike"]


class FindingText(NamedTuple):
    summary: str
    remedy: str


_ADAPTATION_REMEDY = (
    "at the site, compare the camera's view and the actions with the pool's (`coframe data preview`), and deploy the "
    "result of `coframe site finetune`"
)
FINDING_TEXTS: dict[Finding, FindingText] = {
    "failing": FindingText("is worse than predicting no change", _ADAPTATION_REMEDY),
    "unlike": FindingText("is much worse than on the public episodes", _ADAPTATION_REMEDY),
    "worse": FindingText(
        "got worse",
        "at the site, deploy the better revision (`coframe model export --revision`) or the result of `coframe site "
        "finetune`; if many sites got worse, find the cause with `coframe pool explain`, and revert",
    ),
}


class SiteError(Struct, frozen=True):
    site: str
    revision: int
    one_step_ratio: float
    five_step_ratio: float
    training_ratio: float
    public_ratio: float
    rotated_ratio: float | None
    finding: Finding | None
    description: str
    remedy: str  # Empty without a finding.
    is_outdated: bool = False  # The site has scored no recent revision.

    @property
    def is_held_out_unusual(self) -> bool:
        """Whether the held-out ratio is high, whatever the training episodes say."""
        return _exceeds_public_ratio(self.one_step_ratio, self.public_ratio, self.rotated_ratio is not None)


class SiteErrorSummary(Struct, frozen=True):
    """Names no site."""

    reporting_count: int = 0
    finding_counts: dict[Finding, int] = {}
    median_ratio: float | None = None
    max_ratio: float | None = None


def _exceeds_public_ratio(ratio: float, public_ratio: float, has_rotation: bool) -> bool:
    return ratio >= public_ratio + (NARROW_MARGIN if ratio >= 1 or has_rotation else WIDE_MARGIN)


def _is_high_ratio_confirmed(score: HeldOutScore) -> bool:
    ratio, public = min(score.one_step, score.training) / Q16_ONE, score.public / Q16_ONE
    return _exceeds_public_ratio(ratio, public, score.rotated is not None)


def assess_scores(site: str, scores: Sequence[HeldOutScore]) -> SiteError:
    """Assess the last of ``scores``.

    One unusual episode can dominate a few held-out ones, so the training episodes must confirm a high ratio. The model
    memorizes small logs, so an earlier score's training ratio confirms it too.
    """
    *earlier, score = scores
    ratio, training, public = (value / Q16_ONE for value in (score.one_step, score.training, score.public))
    rotated = None if score.rotated is None else score.rotated / Q16_ONE
    best = min(earlier, key=lambda item: item.effective, default=score)
    description = f"revision {score.revision} has a held-out ratio of {ratio:.2f} ({public:.2f} on the public episodes)"
    finding: Finding | None = None
    is_high = _exceeds_public_ratio(ratio, public, rotated is not None)
    if is_high and any(map(_is_high_ratio_confirmed, scores)):
        finding = "failing" if ratio >= 1 else "unlike"
        description += f", which {FINDING_TEXTS[finding].summary}"
        if not _is_high_ratio_confirmed(score):
            description += f"; the training episodes have fallen to {training:.2f}, so the model has memorized them"
    elif is_high:
        description += f"; the training episodes have {training:.2f}, so the held-out ones may be unusual"
    if rotated is not None:
        description += f"; with the site's action rotation it has {rotated:.2f}"
    if score.effective - best.effective >= WORSE_MARGIN * Q16_ONE:
        finding = finding or "worse"
        description += f"; it got worse since revision {best.revision}, which had {best.effective / Q16_ONE:.2f}"
    remedy = FINDING_TEXTS[finding].remedy if finding else ""
    five_step = score.five_step / Q16_ONE
    return SiteError(site, score.revision, ratio, five_step, training, public, rotated, finding, description, remedy)


def assess_reports(reports: Iterable[ErrorReport], revision: int) -> list[SiteError]:
    """Return the sites that scored ``revision`` or one shortly before it: those with a finding first, then by ratio."""
    errors = []
    for report in reports:
        scores = [score for score in report.scores if score.revision <= revision]
        if scores and scores[-1].revision >= revision - MAX_REVISION_LAG:
            errors.append(assess_scores(report.site, scores))
    return sorted(errors, key=lambda error: (error.finding is None, -error.one_step_ratio, error.site))


def list_outdated_findings(reports: Iterable[ErrorReport], revision: int) -> list[SiteError]:
    """Return the last findings of the sites that have stopped reporting. Nothing shows that those are fixed."""
    outdated_reports = [report for report in reports if report.newest_revision < revision - MAX_REVISION_LAG]
    errors = [assess_scores(report.site, report.scores) for report in outdated_reports]
    return [
        replace(error, description=f"{error.description}; the site has scored no revision since", is_outdated=True)
        for error in errors
        if error.finding
    ]


def summarize_site_errors(
    errors: Sequence[SiteError], enrolled_names: Collection[str] | None = None
) -> SiteErrorSummary:
    """A site that is invited again keeps its finding, but does not count as reporting."""
    enrolled = [error for error in errors if enrolled_names is None or error.site in enrolled_names]
    ratios = [error.one_step_ratio for error in enrolled if not error.is_outdated]
    findings = [error.finding for error in errors]
    counts = {finding: findings.count(finding) for finding in FINDING_TEXTS}
    return SiteErrorSummary(
        len(ratios), counts, statistics.median(ratios) if ratios else None, max(ratios, default=None)
    )
