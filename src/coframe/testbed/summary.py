"""``summary.json``. ``docs/simulation.md`` defines each figure."""

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import pairwise
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import UNSET, UnsetType

from coframe.protocol.encoding import hash_message
from coframe.protocol.rounds import RoundReport, RoundResult
from coframe.testbed.history import TIME_DIGITS
from coframe.testbed.observations import Observations, RoundObservations
from coframe.testbed.population import draw_population

SUMMARY_FILE_NAME = "summary.json"
HOLDER_FRACTION = 0.95
UNDECIDED = "no_verdict"


class Violation(msgspec.Struct, frozen=True):
    promise: str
    round: int | None
    message: str


class RoundSummary(msgspec.Struct, kw_only=True):
    round: int
    outcome: Literal["published", "skipped"]
    skip_reason: str | None
    revision: int | None
    revision_hash: str | None
    saved_count: int
    accepted_count: int
    refusals: dict[str, int]
    held_out_ratio: float | None = None
    held_out_ratio_5_step: float | None = None
    opened_s: float | UnsetType = UNSET  # Absent, like payload_bytes, in a file of release 0.1.0.
    overhead_s: float
    publish_s: float
    burst_s: float
    round_s: float
    upload_s: float
    distribution_s: float
    ack_p99_s: float
    max_receipt_gap_s: float
    coordinator_cpu_s: float | None = None  # None, like the next three, for nodes on other machines.
    coordinator_rss_bytes: int | None = None
    coordinator_open_file_count: int | None = None
    metadata_bytes: int | None = None
    cross_region_bytes: int | UnsetType | None = UNSET  # None without [[link]]. Absent before release 0.5.0.


class GroupSummary(msgspec.Struct):
    submitted_count: int = 0
    accepted_count: int = 0
    refusals: dict[str, int] = {}


class Summary(msgspec.Struct, kw_only=True):
    version: Literal[1] = 1
    genesis_held_out_ratio: float
    genesis_held_out_ratio_5_step: float
    rounds: list[RoundSummary]
    groups: dict[str, GroupSummary]
    injected_fault_count: int
    violations: list[Violation]
    replay_matches: bool | None  # None if replay was turned off.
    replay_mode: str
    delta_bytes: int
    payload_bytes: int | UnsetType = UNSET
    uploaded_bytes_per_delta: int
    stored_bytes_per_delta: int | None
    coordinator_peak_rss_bytes: int | None
    node_peak_rss_bytes: list[int] | None
    wrong_nodes: list[int] | UnsetType = UNSET  # Absent without a fault that causes wrong results.


def write_summary(directory: Path, summary: Summary) -> None:
    (directory / SUMMARY_FILE_NAME).write_bytes(msgspec.json.format(msgspec.json.encode(summary)) + b"\n")


def compute_quantile(values: Iterable[float], fraction: float) -> float:
    """Return the smallest value that at least ``fraction`` of ``values`` do not exceed, or 0 for no values."""
    ordered = sorted(values)
    return ordered[math.ceil(round(fraction * len(ordered), 9)) - 1] if ordered else 0.0


def summarize_round(
    observations: Observations, result: RoundResult, report: RoundReport, roster_size: int
) -> RoundSummary:
    observed = observations.rounds[result.round_number]
    ended_s = observed.ended_s
    # A site that learns of its receipt only from the outcome says nothing about when the delta was saved.
    saved_times = sorted(
        time_s
        for site in observed.sites.values()
        if (time_s := min(site.receipts.values(), default=math.inf)) < ended_s
    )
    first_request_s = min((site.first_request_s for site in observed.sites.values()), default=math.inf)
    started_s = min(first_request_s if observed.released_s is None else observed.released_s, ended_s)
    last_saved_s = max(saved_times, default=started_s)
    has_closed_early = len(report.submissions) >= roster_size or ended_s < observed.deadline_s
    closed_s = last_saved_s if has_closed_early else max(last_saved_s, observed.deadline_s)
    verdict_times = [item.decided_at_ms / 1000 - observations.start.unix_time_s for item in report.submissions]
    most_held_s = max(ended_s, compute_quantile(observed.held_s.values(), HOLDER_FRACTION))
    gaps = [later - earlier for earlier, later in pairwise(saved_times)]

    def get_duration(start_s: float, end_s: float) -> float:
        return round(max(0.0, end_s - start_s), TIME_DIGITS)

    refusals = Counter(str(item.verdict.refusal.reason) for item in report.submissions if item.verdict.refusal)
    return RoundSummary(
        round=result.round_number - observations.start.first_round + 1,
        outcome="skipped" if report.revision is None else "published",
        skip_reason=None if result.skip is None else str(result.skip.reason),
        revision=None if report.revision is None else report.revision.number,
        revision_hash=None if report.revision is None else hash_message(report.revision),
        saved_count=len(report.submissions),
        accepted_count=len(report.submissions) - refusals.total(),
        refusals=dict(refusals),
        opened_s=get_duration(0, min(observed.opened_s, started_s)),
        overhead_s=get_duration(closed_s, most_held_s),
        publish_s=get_duration(max([closed_s, *verdict_times]), ended_s),
        burst_s=get_duration(started_s, ended_s),
        round_s=get_duration(started_s, max([ended_s, *observed.held_s.values()])),
        upload_s=get_duration(started_s, last_saved_s),
        distribution_s=get_duration(ended_s, most_held_s),
        ack_p99_s=get_duration(0, compute_quantile(_list_acknowledgement_delays(observed), 0.99)),
        max_receipt_gap_s=get_duration(0, max(gaps, default=0.0)),
        cross_region_bytes=None,
    )


def _list_acknowledgement_delays(observed: RoundObservations) -> list[float]:
    return [
        min(site.receipts.values()) - last_byte_s
        for site in observed.sites.values()
        if site.receipts and (last_byte_s := site.get_last_byte_time()) is not None
    ]


def summarize_groups(observations: Observations, reports: Sequence[RoundReport]) -> dict[str, GroupSummary]:
    """Count each distinct commitment once: by its verdict, or else by the reason for which it was not saved."""
    behaviors = {site.name: str(site.behavior) for site in draw_population(observations.start.workload)}
    groups = {behavior: GroupSummary() for behavior in sorted(set(behaviors.values()))}
    outcomes: dict[tuple[str, str], str | None] = {}
    for _, observed in sorted(observations.rounds.items()):
        for name, site in observed.sites.items():
            for commitment_hash in site.commitments:
                refusal = site.refusals.get(commitment_hash) or site.refusals.get(None)
                outcomes.setdefault((name, commitment_hash), UNDECIDED if refusal is None else str(refusal[0]))
    for report in reports:
        for item in report.submissions:
            key = (item.commitment.message.participant, hash_message(item.commitment.message))
            outcomes[key] = None if item.verdict.refusal is None else str(item.verdict.refusal.reason)
    for (name, _), reason in outcomes.items():
        group = groups[behaviors[name]]
        group.submitted_count += 1
        if reason is None:
            group.accepted_count += 1
        else:
            group.refusals[reason] = group.refusals.get(reason, 0) + 1
    return groups


def compute_uploaded_bytes_per_delta(observations: Observations) -> int:
    """Return the mean size of the request bodies, retries included, of a submission that got a receipt."""
    sizes = [site.sent_bytes for item in observations.rounds.values() for site in item.sites.values() if site.receipts]
    return sum(sizes) // max(1, len(sizes))
