"""``/metrics`` and ``/health`` of a running site. They show its own results, and nothing about another site."""

import asyncio
import shutil
import time
from collections.abc import AsyncIterator, Iterator, Mapping
from contextlib import asynccontextmanager
from pathlib import Path
from types import SimpleNamespace
from typing import Any, get_args

import structlog
from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest
from prometheus_client.core import GaugeMetricFamily, Metric

from coframe.client.credentials import load_credentials
from coframe.client.network_settings import build_client_options
from coframe.client.transport import PoolClient
from coframe.protocol.api import Phase, RoundStatus
from coframe.protocol.config_files import ConfigError
from coframe.protocol.errors import CoframeError
from coframe.protocol.gate_config import FULL_WEIGHT
from coframe.protocol.releases import RELEASE
from coframe.site.advice import ACCEPTED_CODE
from coframe.site.declaration import load_settings
from coframe.site.status import SiteStatus, read_status

POLL_INTERVAL_S = 15.0
CONTACT_TIMEOUT_S = 120.0
RECENT_ROUND_COUNT = 20
_STATUS_LIFETIME_S = 1.0  # Bounds the work that requests can cause.

logger = structlog.get_logger()


def _build_gauge(name: str, description: str, value: float | None) -> Metric:
    """A value of None gives no sample."""
    return GaugeMetricFamily(f"coframe_site_{name}", description, value)


def _build_gauges(name: str, description: str, label: str, values: Mapping[str, float]) -> Metric:
    family = GaugeMetricFamily(f"coframe_site_{name}", description, labels=[label])
    for label_value, value in values.items():
        family.add_metric([label_value], value)
    return family


def _list_round_metrics(status: SiteStatus) -> Iterator[Metric]:
    ended = [entry for entry in status.rounds if entry.ended_at_ms is not None]
    results = [entry.result for entry in ended]
    counts = {result: results.count(result) for result in (ACCEPTED_CODE, *results)}
    yield _build_gauges("recent_rounds", f"The site's latest {RECENT_ROUND_COUNT} rounds by result.", "result", counts)
    failed_count = [*reversed(results), ACCEPTED_CODE].index(ACCEPTED_CODE)
    yield _build_gauge("rounds_since_accepted", "Of those, the rounds since the latest accepted delta.", failed_count)
    end_time_s = ended[-1].ended_at_ms / 1000 if ended and ended[-1].ended_at_ms else None
    yield _build_gauge("round_end_timestamp_seconds", "When the site's latest round ended.", end_time_s)
    weights = [entry.measurements.weight / FULL_WEIGHT for entry in ended if entry.measurements]
    yield _build_gauge("delta_weight", "The weight of the latest measured delta.", weights[-1] if weights else None)
    yield _build_gauge("revision", "The newest revision that the site has verified.", status.head_revision)
    error = status.model_error
    ratio = error.one_step_ratio if error else None
    yield _build_gauge("held_out_ratio", "The 1-step ratio of the latest scored revision here.", ratio)
    yield _build_gauge("model_finding", "1 if the model fails or has become worse here.", bool(error and error.finding))
    yield _build_gauge("evidence_files", "Proofs that the pool broke a promise.", len(status.evidence))
    yield _build_gauge("notices", "Problems that `coframe site status` explains.", len(status.notices))


def _list_log_metrics(status: SiteStatus) -> Iterator[Metric]:
    yield _build_gauge("log_exclusions", "Causes for which parts of the logs are left out.", len(status.left_out))
    if (logs := status.logs) is not None:
        yield _build_gauge("log_transitions", "The training transitions of the logs.", logs.transition_count)
        yield _build_gauge("used_transitions", "Those that a round has trained on.", logs.used_count)
        yield _build_gauge("buffered_transitions", "Those that the next round can sample.", logs.buffered_count)
        yield _build_gauge("required_transitions", "Those that a round needs in the buffer.", logs.required_count)
        yield _build_gauge("refill_stalled", "1 if no new transitions are loaded.", logs.refill_problem is not None)


class _Monitor:
    def __init__(self, directory: Path) -> None:
        self._directory, self._lock = directory, asyncio.Lock()
        self._status: SiteStatus | None = None  # None if a file of the site is unreadable.
        self._status_time = -_STATUS_LIFETIME_S
        self._round: RoundStatus | None = None
        self._contact_time_s: float | None = None

    async def poll_pool(self) -> None:
        """Runs until it is cancelled. Each poll loads the key and the addresses, which the daemon can replace."""
        while True:
            try:
                credentials, network = load_credentials(self._directory), load_settings(self._directory).network
                options = build_client_options(network, credentials.identity, POLL_INTERVAL_S)
                async with PoolClient(credentials, options) as pool:
                    self._round, self._contact_time_s = await pool.get_round(), time.time()
            except (CoframeError, OSError) as error:
                logger.debug("the pool's round is unknown", cause=str(error))
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _load_status(self) -> SiteStatus | None:
        async with self._lock:
            if time.monotonic() >= self._status_time + _STATUS_LIFETIME_S:
                try:
                    self._status = await asyncio.to_thread(read_status, self._directory, RECENT_ROUND_COUNT)
                except (CoframeError, OSError):
                    self._status = None
                self._status_time = time.monotonic()
        return self._status

    def _list_problems(self, status: SiteStatus | None) -> list[str]:
        """Return codes only, because a notice can name the site's files."""
        problems = {
            "pool_unreachable": time.time() - (self._contact_time_s or 0) > CONTACT_TIMEOUT_S,
            "state_unreadable": status is None,
            "notices": status is not None and bool(status.notices),
        }
        return [code for code, is_present in problems.items() if is_present]

    def _list_pool_metrics(self) -> Iterator[Metric]:
        yield _build_gauge("pool_contact_timestamp_seconds", "When a node last replied.", self._contact_time_s or 0)
        if (current := self._round) is not None and current.record is not None:
            record, phases = current.record.message, {phase: phase == current.phase for phase in get_args(Phase)}
            yield _build_gauge("pool_round", "The pool's newest round.", record.round_number)
            yield _build_gauges("pool_round_phase", "1 for the phase of that round.", "phase", phases)
            yield _build_gauge("pool_quorum", "The quorum of that round.", record.quorum)
            yield _build_gauge("pool_parent_revision", "The revision that it builds on.", record.parent_revision)

    async def serve_metrics(self, _: web.Request) -> web.Response:
        status = await self._load_status()
        metrics = [
            _build_gauges("release", "1 for the running release.", "release", {RELEASE: 1}),
            _build_gauge("healthy", "1 if /health replies with 200.", not self._list_problems(status)),
            _build_gauge("disk_free_bytes", "Of the site's directory.", shutil.disk_usage(self._directory).free),
            *self._list_pool_metrics(),
            *(() if status is None else (*_list_round_metrics(status), *_list_log_metrics(status))),
        ]
        if status is not None and status.pool_view is not None:
            description = f"Of the site's latest {RECENT_ROUND_COUNT} rounds, those that published no revision."
            metrics.append(_build_gauge("pool_skipped_rounds", description, status.pool_view.skipped_count))
        collector: Any = SimpleNamespace(collect=lambda: metrics)
        return web.Response(body=generate_latest(collector), headers={"Content-Type": CONTENT_TYPE_LATEST})

    async def serve_health(self, _: web.Request) -> web.Response:
        problems = self._list_problems(await self._load_status())
        return web.json_response({"is_healthy": not problems, "problems": problems}, status=503 if problems else 200)


@asynccontextmanager
async def serve_monitoring(directory: Path, host: str, port: int) -> AsyncIterator[None]:
    """Serve plain HTTP without authentication. Raises ``ConfigError`` if the address cannot be bound."""
    monitor, application = _Monitor(directory), web.Application()
    application.add_routes([web.get("/metrics", monitor.serve_metrics), web.get("/health", monitor.serve_health)])
    runner = web.AppRunner(application, access_log=None)
    await runner.setup()
    poller = asyncio.create_task(monitor.poll_pool())
    try:
        try:
            await web.TCPSite(runner, host, port).start()
        except OSError as error:
            raise ConfigError(f"cannot listen on port {port} of {host} for metrics: {error.strerror}") from error
        logger.info("serving metrics", host=host, port=port)
        yield
    finally:
        poller.cancel()
        await asyncio.wait([poller])
        await runner.cleanup()
