"""The daemon behind ``coframe site run``: it takes part in every round until it is stopped."""

import asyncio
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
import structlog

from coframe.alignment.frames import fold_rotation
from coframe.model.export import export_model
from coframe.protocol.encoding import Bytes, hash_message
from coframe.protocol.errors import CoframeError, Reason, RefusalError
from coframe.protocol.members import Role
from coframe.protocol.rounds import Refusal
from coframe.site.advice import ACCEPTED_CODE, get_advice, summarize_entry
from coframe.site.capacity_monitor import record_pool_capacity
from coframe.site.client import SiteClient
from coframe.site.contributor import AuditResponder, Contribution, Contributor, TrainingJob
from coframe.site.credentials import Credentials, load_credentials
from coframe.site.evidence import ForkError
from coframe.site.key_recovery import recover_key, save_certificate
from coframe.site.local_gates import predict_refusal
from coframe.site.network_settings import build_client_options
from coframe.site.options import SiteOptions
from coframe.site.restore_reporter import report_head
from coframe.site.settings import SiteSettings, pin_disclosure_policy
from coframe.site.site_frame import align_to_site_frame
from coframe.site.site_logs import SiteLogs
from coframe.site.state import HistoryEntry
from coframe.site.transport import ClientOptions, Exchange, PoolClient
from coframe.storage.output_files import MODEL_EXPORT_SIGNATURE, check_output_file, write_output_file

MIN_ERROR_DELAY_S = 1.0
MAX_ERROR_DELAY_S = 60.0
POLL_INTERVAL_S = 15.0

logger = structlog.get_logger()


@dataclass(frozen=True)
class _PrioritizedResponder:
    """Answers an audit without competition from the background decoding."""

    responder: AuditResponder
    logs: SiteLogs

    def answer(self, exchange_index: int, seed: bytes) -> Bytes:
        with self.logs.suspend_refill():
            return self.responder.answer(exchange_index, seed)


class LogContributor(Contributor):
    """Trains on the site's logs, in its fixed frame if it has one, and predicts the gates' verdict."""

    def __init__(self, directory: Path, settings: SiteSettings) -> None:
        self.logs = SiteLogs(directory, settings)
        self._frame_directory = directory if settings.fixed_frame else None
        super().__init__(self.logs, thread_count=settings.thread_count)

    def build_contribution(self, job: TrainingJob) -> Contribution:
        self.logs.select_stem(job.assets.stem, job.config)
        self.logs.reference = job.assets.validation
        if self._frame_directory is not None:
            alignment = align_to_site_frame(self._frame_directory, job.config.model, job.assets, job.base_weights)
            self.frame = alignment.rotation
        with self.logs.suspend_refill():
            contribution = super().build_contribution(job)
            warning = predict_refusal(job, contribution.payload)
        if warning is not None:
            advice = get_advice(warning.reason)
            logger.warning("a refusal is likely", round=job.record.round_number, cause=warning.message, advice=advice)
        return replace(contribution, warning=warning)

    def create_prover(self, directory: Path) -> AuditResponder:
        return _PrioritizedResponder(super().create_prover(directory), self.logs)


async def poll_pool(credentials: Credentials, directory: Path, options: ClientOptions) -> None:
    """Watch for the two conditions in which no round opens: a restore and full disks. Runs until it is cancelled."""
    async with PoolClient(credentials, replace(options, retry_timeout_s=MAX_ERROR_DELAY_S)) as pool:
        while True:
            try:
                pool.connection.set_node_urls(load_credentials(directory).identity.node_urls)
                if not await report_head(pool, directory):
                    await record_pool_capacity(pool, directory)
            except (CoframeError, OSError) as error:
                logger.debug("the pool's condition is unknown", cause=str(error))
            await asyncio.sleep(POLL_INTERVAL_S)


class SiteAgent:
    """Killing the process at any instant is a valid way to stop it. ``round_count`` of None never returns."""

    def __init__(self, directory: Path, settings: SiteSettings, round_count: int | None = None) -> None:
        self._directory = directory
        self._settings = settings
        self._remaining_round_count = round_count
        self._exported_revision: int | None = None
        self._error_delay_s = MIN_ERROR_DELAY_S

    async def run(self) -> None:
        load_credentials(self._directory)  # Fails before the logs are indexed, which can take long.
        if self._settings.export_path is not None:
            check_output_file(self._settings.export_path, MODEL_EXPORT_SIGNATURE)
        contributor = await asyncio.to_thread(LogContributor, self._directory, self._settings)
        try:
            while True:
                credentials = load_credentials(self._directory)
                options = build_client_options(self._settings.network, credentials.identity, retry_timeout_s=None)
                poller = asyncio.create_task(poll_pool(credentials, self._directory, options))
                try:
                    return await self._run_rounds(credentials, options, contributor)
                except RefusalError as error:
                    # The key may have been rotated, or the member may be reinstated or restored later.
                    await self._wait_after_error(error)
                finally:
                    poller.cancel()
                    await asyncio.wait([poller])
        finally:
            contributor.logs.close()

    async def _wait_after_error(self, error: Exception) -> None:
        logger.error("retrying after an error", cause=str(error), delay_s=self._error_delay_s)
        await asyncio.sleep(self._error_delay_s)
        self._error_delay_s = min(2 * self._error_delay_s, MAX_ERROR_DELAY_S)

    async def _run_rounds(
        self, credentials: Credentials, client_options: ClientOptions, contributor: LogContributor
    ) -> None:
        settings = self._settings

        def record_full_pool(exchange: Exchange) -> None:
            if isinstance(exchange.reply, Refusal) and exchange.reply.reason == Reason.STORAGE_FULL:
                site.delay_cause = RefusalError(exchange.reply.reason, exchange.reply.message)

        options = SiteOptions(
            replace(client_options, observer=record_full_pool),
            max_submissions_per_day=settings.max_submissions_per_day,
            max_disk_bytes=int(settings.max_disk_gb * 1e9),
        )
        async with SiteClient(self._directory, credentials, contributor, options) as site:
            logger.info("connecting", name=credentials.name, nodes=" ".join(credentials.identity.node_urls))
            await recover_key(site.pool, self._directory)
            if (role := (await site.pool.get_member()).role) != Role.SITE:
                raise CoframeError(f"{credentials.name!r} has the role {role}, but only a site can submit deltas")
            config, _ = await options.cache.get_current_config(site.pool)
            await save_certificate(site.pool, self._directory)
            policy = pin_disclosure_policy(self._directory, settings.disclosure, config)
            self._settings = msgspec.structs.replace(settings, disclosure=policy)
            site.options = replace(options, disclosure_limits=policy)
            # Logs that do not fit the pool's model are a configuration error, which ends the process.
            stem = (await options.cache.get_assets(site.pool, config.assets)).stem
            await asyncio.to_thread(contributor.logs.prepare_sample, stem, config)
            while self._remaining_round_count != 0:
                try:
                    self._record_entry(await site.run_round())
                    await self._export_revision(site)
                    await asyncio.to_thread(contributor.logs.rescan_if_due)
                    self._error_delay_s = MIN_ERROR_DELAY_S
                except (CoframeError, OSError) as error:
                    if isinstance(error, ForkError) or getattr(error, "reason", None) == Reason.UNAUTHENTICATED:
                        raise
                    site.delay_cause = error
                    await self._wait_after_error(error)

    def _record_entry(self, entry: HistoryEntry) -> None:
        code, message, advice = summarize_entry(entry)
        details = {key: value for key, value in {"cause": message, "advice": advice}.items() if value}
        log = logger.info if code == ACCEPTED_CODE and not advice else logger.warning
        log("round ended", round=entry.round_number, result=str(code), revision=entry.revision, **details)
        is_nonparticipant = entry.receipt is None and code in (Reason.LATE, Reason.NOT_ON_ROSTER)
        if self._remaining_round_count is not None and not is_nonparticipant:
            self._remaining_round_count -= 1

    async def _export_revision(self, site: SiteClient) -> None:
        path, head = self._settings.export_path, site.get_head()
        if path is None or head.number == self._exported_revision or site.weights.digest != head.weights.digest:
            return
        config = await site.options.cache.get_config(site.pool, head.config)
        assets = await site.options.cache.get_assets(site.pool, config.assets)

        def write_export() -> None:
            weights = site.weights.get_weights()
            metadata = {
                "pool": site.pool.credentials.identity.public_key,
                "revision": str(head.number),
                "revision_hash": hash_message(head),
                "frame": "pool",
            }
            if self._settings.fixed_frame:
                alignment = align_to_site_frame(self._directory, config.model, assets, weights)
                weights, metadata["frame"] = fold_rotation(config.model, weights, alignment.rotation), "site"
            write_output_file(path, export_model(config.model, assets.stem, weights, metadata), MODEL_EXPORT_SIGNATURE)

        await asyncio.to_thread(write_export)
        self._exported_revision = head.number
