"""Prometheus metrics. Pool values come from replicated state, so every worker of every node reports the same."""

from collections.abc import Iterable, Iterator, Mapping
from typing import get_args

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from coframe.node.state.ledger import PHASES
from coframe.protocol.releases import RELEASE
from coframe.protocol.site_errors import SiteErrorSummary
from coframe.protocol.status import LiveRound, MaintenanceStatus, MemberState, NodeHealth, PoolStatus, RoundSummary


class _Snapshot:
    def __init__(self, metrics: Iterable[Metric]) -> None:
        self._metrics = metrics

    def collect(self) -> Iterable[Metric]:
        return self._metrics


def render_metrics(
    slowness: Mapping[str, bool],
    health: NodeHealth | None,
    status: PoolStatus | None,
    request_metrics: Iterable[Metric],
) -> bytes:
    """``status`` is None while the node has no quorum; it then reports only itself."""
    metrics = [*_list_node_metrics(slowness, health), *request_metrics]
    if status is not None:
        metrics += [*_list_pool_metrics(status), _build_wrong_result_metric(slowness, status)]
    return generate_latest(_Snapshot(metrics))


def _build_gauge(name: str, description: str, value: float) -> Metric:
    return GaugeMetricFamily(f"coframe_{name}", description, value)


def _build_gauges(name: str, description: str, label: str, values: Mapping[str, float | None]) -> Metric:
    family = GaugeMetricFamily(f"coframe_{name}", description, labels=[label])
    for label_value, value in values.items():
        if value is not None:
            family.add_metric([label_value], value)
    return family


def _list_node_metrics(slowness: Mapping[str, bool], health: NodeHealth | None) -> Iterator[Metric]:
    is_available = health is not None and health.is_available
    yield _build_gauge("node_available", "1 if this node's controller runs and reaches a majority.", is_available)
    yield _build_gauges("node_release", "1 for the release that this node runs.", "release", {RELEASE: 1})
    if health is not None:
        yield _build_gauges("peer_slow", "1 if the pool leaves that node out because it lags.", "node", slowness)
        yield _build_gauge("node_has_capacity", "1 if this node's share of a round fits.", health.has_capacity)
        yield _build_gauge("node_disk_free_bytes", "Free space of the fullest data volume.", health.disk_free_bytes)
        yield _build_gauge("node_disk_total_bytes", "Size of the fullest data volume.", health.disk_total_bytes)
        yield _build_gauge("node_resident_bytes", "Resident memory of the node's processes.", health.resident_bytes)
        yield _build_gauge(
            "node_certificate_expiry_timestamp_seconds",
            "When the first of this node's certificates expires.",
            health.certificate_expires_at_s,
        )
        if health.maintenance is not None:
            yield from _list_storage_metrics(health.maintenance)


def _list_storage_metrics(status: MaintenanceStatus) -> Iterator[Metric]:
    yield _build_gauge("node_stored_bytes", "Blob bytes on this node.", status.stored_bytes)
    yield _build_gauge("node_unarchived_bytes", "Blob bytes that the archive lacks.", status.unarchived_bytes)
    yield _build_gauge("node_degraded_blobs", "Blobs with too little redundancy.", status.missing_blob_count)
    yield _build_gauge("node_blobs_checked", "1 if the blob counts rest on a current check.", status.is_conclusive)
    yield _build_gauge("node_lost_blobs", "Blobs that nothing can rebuild.", status.lost_count)
    yield CounterMetricFamily("coframe_node_repaired_pieces", "Pieces that repair rebuilt.", status.repaired_count)
    yield CounterMetricFamily("coframe_node_corrupt_pieces", "Pieces that failed their hash.", status.corrupt_count)


def _list_pool_metrics(status: PoolStatus) -> Iterator[Metric]:
    ended_count = status.last_ended_round.round if status.last_ended_round else 0
    if status.last_ended_round is None and status.round is not None:  # The newest report may be lost.
        ended_count = status.round.number - (status.round.phase != "ended")
    rounds = CounterMetricFamily("coframe_rounds", "Rounds that have ended.", labels=["outcome"])
    rounds.add_metric(["published"], status.head_revision)
    rounds.add_metric(["skipped"], ended_count - (status.withheld_revision or status.head_revision))
    yield rounds
    yield _build_gauge("rounds_since_revision", "Rounds skipped since the newest revision.", status.skipped_round_count)
    description = "For how long a due round has not opened or ended. `coframe pool status` has the cause."
    yield _build_gauge("round_overdue_seconds", description, status.stall.overdue_s if status.stall else 0)
    yield _build_gauge("paused", "1 if the administrator has paused the pool.", status.is_paused)
    yield _build_gauge(
        "recovering", "1 while the pool is read-only after a start.", status.recovery.state == "recovering"
    )
    description = "How many more sites must connect before the pool continues. `coframe pool status` names them."
    yield _build_gauge("awaited_sites", description, status.recovery.missing_site_count)
    yield _build_gauge("round_interval_seconds", "The configured time between openings.", status.interval_s)
    site_counts = {state: status.site_counts.get(state, 0) for state in get_args(MemberState)}
    yield _build_gauges("sites", "Enrolled sites.", "state", site_counts)
    yield _build_gauges("sites_by_release", "Sites that have joined.", "release", status.release_counts)
    yield _build_gauge("format_version", "The format version of the next round.", status.format_version or 0)
    yield from _list_site_error_metrics(status.site_errors)
    if status.round is not None:
        yield from _list_live_round_metrics(status.round)
    if status.last_ended_round is not None:
        yield from _list_ended_round_metrics(status.last_ended_round)


def _build_wrong_result_metric(nodes: Iterable[str], status: PoolStatus) -> Metric:
    rounds = dict.fromkeys(nodes, 0) | {str(item.node_index): item.round_number for item in status.wrong_results}
    description = "The last round in which other regions outvoted that node's result, or 0 if none is recent."
    return _build_gauges("wrong_result_round", description, "node", rounds)


def _list_site_error_metrics(summary: SiteErrorSummary) -> Iterator[Metric]:
    yield _build_gauge("sites_reporting_error", "Sites that scored a recent revision.", summary.reporting_count)
    counts: dict[str, int] = dict(summary.finding_counts.items())
    description = (
        "Sites where the model fails, fits poorly or got worse. `coframe pool explain` has names and remedies."
    )
    yield _build_gauges("sites_with_model_finding", description, "finding", counts)
    ratios = {"median": summary.median_ratio, "max": summary.max_ratio}
    yield _build_gauges("site_held_out_ratio", "The 1-step ratios that the sites report.", "statistic", ratios)


def _list_live_round_metrics(live: LiveRound) -> Iterator[Metric]:
    yield _build_gauge("round_number", "The number of the newest round.", live.number)
    yield _build_gauges("round_phase", "1 for its phase.", "phase", {phase: phase == live.phase for phase in PHASES})
    yield _build_gauge("round_age_seconds", "The time since the newest round opened.", live.age_s)
    yield _build_gauge("round_deadline_seconds", "The time from its opening to its deadline.", live.deadline_s)
    yield _build_gauge("round_quorum", "The organizations whose deltas the newest round needs.", live.quorum)
    yield _build_gauge("round_roster_size", "The sites that may submit in the newest round.", live.roster_size)
    counts = {
        "uploading": live.uploading_count,
        "auditing": live.auditing_count,
        "accepted": live.accepted_count,
        "refused": sum(live.refusals.values()),
    }
    yield _build_gauges("round_deltas", "Deltas of the newest round.", "state", counts)


def _list_ended_round_metrics(summary: RoundSummary) -> Iterator[Metric]:
    verdicts = {"accepted": summary.accepted_count, **summary.refusals}
    yield _build_gauges("last_round_deltas", "Deltas of the last ended round.", "verdict", verdicts)
    residuals = {"median": summary.median_residual, "max": summary.max_residual}
    yield _build_gauges("last_round_residual", "Alignment residuals of its accepted deltas.", "statistic", residuals)
    # After a skip the model is still the round's base.
    is_published = summary.revision is not None
    ratios = {
        "1": summary.one_step_after if is_published else summary.one_step_before,
        "5": summary.five_step_after if is_published else summary.five_step_before,
    }
    yield _build_gauges("validation_ratio", "Prediction error over that of predicting no change.", "steps", ratios)
    shuffled = {"1": summary.shuffled_after if is_published else None}
    yield _build_gauges("shuffled_ratio", "The same with shuffled actions.", "steps", shuffled)
    if is_published and summary.drift_degrees is not None and summary.latent_rms is not None:
        yield _build_gauge("frame_drift_degrees", "Rotation from the frame of the genesis.", summary.drift_degrees)
        yield _build_gauge("latent_rms", "Scale of the probe latents.", summary.latent_rms)
