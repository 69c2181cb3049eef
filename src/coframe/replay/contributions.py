"""One row for each site of a round: what became of its delta, and what the gates measured."""

import statistics
from collections.abc import Iterable, Mapping, Sequence
from typing import Literal

from msgspec import UNSET, Struct
from msgspec.structs import replace

from coframe.aggregation.gates import compute_weight, list_gated_values
from coframe.aggregation.weight_cap import cap_weights
from coframe.formats import get_round_format
from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE, Q24_ONE, GateConfig, Measurements
from coframe.protocol.rounds import RefusedAttempt, RoundRecord, RoundReport, Verdict

DAMPED_WEIGHT = 0.25

Outcome = Literal["accepted", "damped", "unused", "refused", "uploading", "in audit"]


class Contribution(Struct, frozen=True):
    """One site's delta, in real units. A value is None if the delta was refused before it was measured."""

    site: str
    reason: str | None  # None unless the delta was refused.
    message: str | None  # The cause and the remedy, unless the delta counted in full.
    rotation_degrees: float | None = None
    residual: float | None = None
    norm: float | None = None
    growth: float | None = None  # How much it lengthens the weights, as a fraction.
    weight: float = 0.0  # From 0 to 1. In a round that combined its deltas, it is at most the round's cap.
    one_step_increase: float | None = None  # Of the validation ratio, with a fixed part of this delta applied.
    five_step_increase: float | None = None
    effect: float | None = None  # What it added to the mean of the round's two ratios; positive is harmful.
    outcome: Outcome = "refused"  # "unused" is an accepted delta of a skipped round.

    @property
    def mean_increase(self) -> float:
        return ((self.one_step_increase or 0) + (self.five_step_increase or 0)) / 2

    def describe_outcome(self) -> str:
        return f"{self.reason or self.outcome}: {self.message}" if self.message else self.outcome


def _describe_strictest_gate(gates: GateConfig | None, record: RoundRecord, measured: Measurements | None) -> str:
    """Return an empty string if the gate is unknown. Format versions below 5 have other full-weight limits."""
    if gates is None or measured is None or record.version < 5:
        return ""
    values = list_gated_values(gates, record.get_history(), measured)
    subject, gate, value = min(values, key=lambda entry: compute_weight(entry.gate, entry.value))
    if value <= gate.full_weight_limit:
        return ""
    return f": {subject} is {value / Q16_ONE:.4f}, and full weight ends at {gate.full_weight_limit / Q16_ONE:.4f}"


def convert_verdict(site: str, verdict: Verdict, gate_description: str = "") -> Contribution:
    refusal, measured = verdict.refusal, verdict.measurements
    item = Contribution(site, refusal.reason.value if refusal else None, refusal.message if refusal else None)
    if measured is None:
        return item
    item = replace(
        item,
        rotation_degrees=measured.rotation_degrees,
        residual=measured.residual / Q16_ONE,
        norm=measured.norm / Q24_ONE,
        growth=measured.growth / Q16_ONE,
        weight=measured.weight / FULL_WEIGHT,
        one_step_increase=None if measured.one_step_increase is None else measured.one_step_increase / Q16_ONE,
        five_step_increase=None if measured.five_step_increase is None else measured.five_step_increase / Q16_ONE,
        outcome="refused" if refusal else "accepted",
    )
    if refusal or item.weight >= DAMPED_WEIGHT:
        return item
    if measured.earned_weight >= DAMPED_WEIGHT * FULL_WEIGHT:
        cause = "which rises slowly so that no revision shows the site"
        if measured.affiliation is not UNSET:
            cause = f"since the {measured.affiliation.site_count} sites of its organization share one weight"
        return replace(item, message=f"weight {item.weight:.3f}, {cause}.")
    is_penalized = measured.reputation is not UNSET and measured.reputation < DAMPED_WEIGHT * FULL_WEIGHT
    cause = "for the site's deltas in earlier rounds" if is_penalized else f"by the gates{gate_description}"
    message = f"weight {item.weight:.3f}, lowered {cause}. The site should check its logs with `coframe data preview`."
    return replace(item, outcome="damped", message=message)


def list_contributions(
    report: RoundReport, effects: Mapping[str, float] | None = None, gates: GateConfig | None = None
) -> list[Contribution]:
    """Return the saved deltas, ranked. Without recomputed ``effects`` they are estimated from the verdicts."""
    items = [
        convert_verdict(
            entry.participant, entry.verdict, _describe_strictest_gate(gates, report.record, entry.verdict.measurements)
        )
        for entry in report.submissions
    ]
    if report.metrics is not None:
        items = _cap_weights(report, items)
        if effects is None:
            effects = _estimate_effects([item for item in items if item.reason is None])
        items = [replace(item, effect=effects.get(item.site)) for item in items]
    if report.skip is not None:
        message = f"the round was skipped ({report.skip.reason.value}). The site submits again in the next round."
        items = [
            replace(item, outcome="unused", message=message) if item.outcome == "accepted" else item for item in items
        ]
    return sorted(items, key=lambda item: (item.reason or "", -(item.effect or 0), item.site))


def assign_attempts(attempts: Iterable[RefusedAttempt]) -> list[tuple[int, Contribution]]:
    """Return each attempt with the number of the round that it missed, whichever round's report lists it."""
    return [(item.round_number, convert_verdict(item.participant, Verdict(item.refusal))) for item in attempts]


def _cap_weights(report: RoundReport, items: Sequence[Contribution]) -> list[Contribution]:
    """Lower the verdicts' weights to those of the average. The cap is no site's fault, so it changes no outcome."""
    verdicts = {entry.participant: entry.verdict for entry in report.submissions if entry.is_accepted}
    accepted = {site: verdict.measurements for site, verdict in verdicts.items() if verdict.measurements}
    compute_cap = get_round_format(report.record.version).combining.compute_weight_cap
    caps = dict(zip(accepted, cap_weights(list(accepted.values()), report.record.quorum, compute_cap), strict=True))

    def cap_weight(item: Contribution) -> Contribution:
        if item.weight * FULL_WEIGHT <= (cap := caps.get(item.site, FULL_WEIGHT)):
            return item
        message = f"the round's cap lowered its weight from {item.weight:.3f} to {cap / FULL_WEIGHT:.3f}."
        if item.message:
            message = f"{item.message} Then {message}"
        return replace(item, weight=cap / FULL_WEIGHT, message=message)

    return list(map(cap_weight, items))


def _estimate_effects(accepted: Sequence[Contribution]) -> dict[str, float]:
    """Return each delta's share of the update, times how much more it raises the error than the median delta.

    An honest delta alone usually raises the error too, because it fits one site. Only the excess is its own harm.
    """
    if not accepted:
        return {}
    median = statistics.median(item.mean_increase for item in accepted)
    total_weight = sum(item.weight for item in accepted)
    return {item.site: item.weight / total_weight * (item.mean_increase - median) for item in accepted}
