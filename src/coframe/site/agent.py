"""The daemon behind ``coframe site run``: it takes part in every round until it is stopped."""

import asyncio
import time
from dataclasses import replace
from functools import partial
from pathlib import Path

import msgspec
import structlog

from coframe.protocol.config_files import ConfigError
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import CoframeError, Reason, RefusalError
from coframe.protocol.members import Role
from coframe.protocol.rounds import Refusal
from coframe.site.advice import ACCEPTED_CODE, summarize_entry
from coframe.site.capacity_monitor import record_pool_capacity
from coframe.site.checkpoint_file import CHECKPOINT_FILE_NAME, update_checkpoint
from coframe.site.client import Round, SiteClient
from coframe.site.credentials import Credentials, load_credentials
from coframe.site.evidence import ForkError
from coframe.site.key_recovery import recover_key, save_certificate
from coframe.site.log_contributor import LogContributor
from coframe.site.network_settings import build_client_options
from coframe.site.options import SiteOptions
from coframe.site.restore_reporter import report_head
from coframe.site.revision_jobs import RevisionJobs
from coframe.site.settings import SiteSettings, pin_disclosure_policy
from coframe.site.site_logs import SiteLogs
from coframe.site.state import HistoryEntry
from coframe.site.transport import ClientOptions, Exchange, PoolClient
from coframe.storage.output_files import MODEL_EXPORT_SIGNATURE, check_output_path, write_output_file

MIN_ERROR_DELAY_S = 1.0
MAX_ERROR_DELAY_S = 60.0
POLL_INTERVAL_S = 15.0
LOADING_POLL_INTERVAL_S = 0.1
LOADING_LOG_INTERVAL_S = 60.0

logger = structlog.get_logger()


async def poll_pool(credentials: Credentials, directory: Path, options: ClientOptions) -> None:
    """Watch for a restore, full disks and a new checkpoint, which open no round. Runs until it is cancelled."""
    async with PoolClient(credentials, replace(options, retry_timeout_s=MAX_ERROR_DELAY_S)) as pool:
        while True:
            try:
                pool.connection.set_node_urls(load_credentials(directory).identity.node_urls)
                if not await report_head(pool, directory):
                    await record_pool_capacity(pool, directory)
                    if (directory / CHECKPOINT_FILE_NAME).exists():
                        await update_checkpoint(pool, directory)
            except (CoframeError, OSError) as error:
                logger.debug("the pool's condition is unknown", cause=str(error))
            await asyncio.sleep(POLL_INTERVAL_S)


async def wait_for_transitions(site: SiteClient, logs: SiteLogs, current: Round) -> None:
    """Return once ``logs`` has loaded what ``current`` requires. Raises ``RefusalError`` if the round ends first.

    The loading continues in either case.
    """
    await asyncio.to_thread(logs.prepare_sample, current.assets.stem, current.config)
    if (progress := logs.get_loading_progress(current.config)) is None:
        return
    round_number, log_at = current.record.round_number, time.monotonic()
    outcome = asyncio.create_task(site.wait_for_outcome(round_number))
    try:
        while progress is not None:
            loaded_count, required_count = progress
            if outcome.done():
                outcome.result()
                raise RefusalError(
                    Reason.LATE,
                    f"the site had decoded {loaded_count:,} of the {required_count:,} transitions that "
                    f"min_transition_count requires when round {round_number} ended, so it sent nothing; decoding "
                    "continues, also after a restart, and a missed round has no penalty",
                )
            if time.monotonic() >= log_at:
                logger.info("decoding the logs", round=round_number, loaded=loaded_count, required=required_count)
                log_at += LOADING_LOG_INTERVAL_S
            await asyncio.wait([outcome], timeout=LOADING_POLL_INTERVAL_S)
            progress = logs.get_loading_progress(current.config)
    finally:
        outcome.cancel()
        await asyncio.gather(outcome, return_exceptions=True)


def check_export_paths(settings: SiteSettings) -> None:
    paths = [path for path in (settings.export_path, settings.tuned_export_path) if path is not None]
    if len({path.resolve() for path in paths}) < len(paths):
        raise ConfigError(f"export_path and tuned_export_path are both {paths[0]}, expected two files")
    for path in paths:
        check_output_path(path, MODEL_EXPORT_SIGNATURE)


class SiteAgent:
    """Killing the process at any instant is a valid way to stop it. ``round_count`` of None never returns."""

    def __init__(self, directory: Path, settings: SiteSettings, round_count: int | None = None) -> None:
        self._directory = directory
        self._settings = settings
        self._remaining_round_count = round_count
        self._exported_revision: int | None = None
        self._revision_jobs = RevisionJobs()
        self._error_delay_s = MIN_ERROR_DELAY_S

    async def run(self) -> None:
        load_credentials(self._directory)  # Fails before the logs are indexed, which can take long.
        check_export_paths(self._settings)
        contributor = await asyncio.to_thread(LogContributor, self._directory, self._settings)
        try:
            while True:
                credentials = load_credentials(self._directory)
                options = build_client_options(self._settings.network, credentials.identity, retry_timeout_s=None)
                poller = asyncio.create_task(poll_pool(credentials, self._directory, options))
                try:
                    await self._run_rounds(credentials, options, contributor)
                    return await self._revision_jobs.wait_for_jobs()
                except RefusalError as error:
                    # The key may have been rotated, or the member may be reinstated or restored later.
                    await self._wait_after_error(error)
                finally:
                    poller.cancel()
                    await asyncio.wait([poller])
        finally:
            self._revision_jobs.cancel_jobs()
            contributor.close()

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
            site.before_training = partial(wait_for_transitions, site, contributor.logs)
            # Logs that do not fit the pool's model are a configuration error, which ends the process.
            stem = (await options.cache.get_assets(site.pool, config.assets)).stem
            await asyncio.to_thread(contributor.logs.prepare_sample, stem, config)
            while self._remaining_round_count != 0:
                try:
                    self._record_entry(await site.run_round())
                    await self._process_revision(site, contributor)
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

    async def _process_revision(self, site: SiteClient, contributor: LogContributor) -> None:
        """Export a new revision, and start its background jobs."""
        head, pool_key = site.get_head(), site.pool.credentials.identity.public_key
        if head.number == self._exported_revision or site.weights.digest != head.weights.digest:
            return
        config = await site.options.cache.get_config(site.pool, head.config)
        assets = await site.options.cache.get_assets(site.pool, config.assets)
        weights = await asyncio.to_thread(site.weights.get_weights().copy)  # The next update changes them in place.
        model = await asyncio.to_thread(contributor.create_model, config, assets, head.number, weights)
        self._revision_jobs.submit_revision(
            replace(model, on_step=contributor.gate.wait_while_suspended), pool_key, hash_message(head)
        )
        if (path := self._settings.export_path) is not None:
            content = await asyncio.to_thread(model.encode_export, pool_key, hash_message(head))
            await asyncio.to_thread(write_output_file, path, content, MODEL_EXPORT_SIGNATURE)
        self._exported_revision = head.number
