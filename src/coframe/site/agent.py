"""The daemon behind ``coframe site run``: it takes part in every round until it is stopped."""

import asyncio
import math
import os
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

import msgspec
import structlog

from coframe.audit.disclosure import DisclosureError
from coframe.client.attempt import CLOCK_ADVICE
from coframe.client.credentials import CREDENTIALS_FILE_NAME, Credentials, load_credentials, save_member_name
from coframe.client.network_settings import build_client_options
from coframe.client.node_addresses import follow_node_urls
from coframe.client.transport import ClientOptions, Exchange, PoolClient
from coframe.concurrency.retries import RetryPolicy
from coframe.concurrency.tasks import run_until_first
from coframe.datasets import LogError
from coframe.datasets.reader import StoreUnavailableError
from coframe.model.frame_encoder import EncoderError
from coframe.protocol.config_files import ConfigError
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import CoframeError, IntegrityError, Reason, RefusalError
from coframe.protocol.members import Role
from coframe.protocol.rounds import Refusal, Revision
from coframe.protocol.trust import UnconfirmedRootError
from coframe.site.advice import ACCEPTED_CODE, INSUFFICIENT_VARIETY_CODE, get_advice, summarize_entry
from coframe.site.capacity_monitor import record_pool_progress
from coframe.site.client import Round, SiteClient
from coframe.site.declaration import SettingsMonitor, commit_other_settings, pin_disclosure_policy
from coframe.site.disclosure_policy import check_submission
from coframe.site.enrollment import complete_key_change
from coframe.site.evidence import ForkError
from coframe.site.export_selection import ExportSelector, LoadedRevision, load_revision
from coframe.site.export_writer import ExportedRevision, ExportWriter, remove_partial_exports
from coframe.site.log_contributor import LogContributor
from coframe.site.manifest import read_manifest
from coframe.site.notices import NoticeKind, save_notice
from coframe.site.options import SiteOptions
from coframe.site.readers import record_readers
from coframe.site.revision_jobs import RevisionJobs
from coframe.site.settings import SiteSettings
from coframe.site.site_export import describe_revision
from coframe.site.site_logs import SiteLogs
from coframe.site.site_model import SiteModel
from coframe.site.state import DISCLOSURE_LIMIT_CODE, LOCAL_ERROR_CODE, HistoryEntry, read_state
from coframe.storage.output_files import MODEL_EXPORT_SIGNATURE, check_output_path

MAX_ERROR_DELAY_S = 60.0
ERROR_RETRY_POLICY = RetryPolicy(1.0, MAX_ERROR_DELAY_S)
POLL_INTERVAL_S = 15.0
LOADING_POLL_INTERVAL_S = 0.1
LOADING_LOG_INTERVAL_S = 60.0

logger = structlog.get_logger()


async def poll_pool(credentials: Credentials, directory: Path, options: ClientOptions) -> None:
    """Watch the readers of the deltas, and for full disks and overdue rounds. Runs until it is cancelled."""
    async with PoolClient(credentials, options) as pool:
        while True:
            for record_reply in (record_pool_progress, record_readers):
                try:
                    pool.connection.set_node_urls(pool.connection.monitor.get_node_urls())
                    await record_reply(pool, directory)
                except (CoframeError, OSError) as error:
                    logger.debug("the pool's progress or readers are unknown", cause=str(error))
            await asyncio.sleep(POLL_INTERVAL_S)


@asynccontextmanager
async def run_pollers(site: SiteClient) -> AsyncIterator[None]:
    """Run the daemon's background polls. Simulated sites run them too, so that they load the nodes equally."""
    pool, directory = site.pool, site.store.directory
    pollers = [
        asyncio.create_task(poll_pool(pool.credentials, directory, pool.connection.derive_options(MAX_ERROR_DELAY_S))),
        asyncio.create_task(follow_node_urls(pool, directory)),
    ]
    try:
        yield
    finally:
        for poller in pollers:
            poller.cancel()
        await asyncio.wait(pollers)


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


def _holds_base_of_next_round(site: SiteClient) -> bool:
    """Return whether the site's weights are the base of a round after its head, as after a skipped revert."""
    if (signed := site.store.state.record) is None:
        return False
    record = signed.message
    return (record.parent_revision, record.base_weights.digest) == (site.get_head().number, site.weights.digest)


def _create_model(contributor: LogContributor, revision: LoadedRevision) -> SiteModel:
    """Return a model whose work waits while a round trains or answers."""
    model = contributor.create_model(revision.config, revision.assets, revision.header.number, revision.weights)
    return replace(model, on_step=contributor.gate.wait_while_suspended)


def _is_fatal(error: Exception) -> bool:
    """Return whether ``error`` ends the session with the current key."""
    return (
        isinstance(error, ForkError | UnconfirmedRootError) or getattr(error, "reason", None) == Reason.UNAUTHENTICATED
    )


class SiteAgent:
    """Killing the process at any instant is a valid way to stop it.

    ``run`` returns after ``round_count`` rounds, or before a round if ``monitor`` reports other inputs or limits.
    """

    def __init__(
        self,
        directory: Path,
        settings: SiteSettings,
        round_count: int | None = None,
        monitor: SettingsMonitor | None = None,
        logs: SiteLogs | None = None,
    ) -> None:
        """The caller closes ``logs``, which can serve the next agent too."""
        self._logs = logs
        self._directory = directory
        self._settings = settings
        self.remaining_round_count = round_count
        self._monitor = monitor or SettingsMonitor(directory)
        self._needs_restart = False
        self._exported_revision: Revision | None = None
        # The directory may be an old copy. So an existing export stays until the head has reached this number.
        has_export = any(path and os.path.exists(path) for path in (settings.export_path, settings.tuned_export_path))
        self._min_revision_number = math.inf if has_export else 0
        self._scored_revision: Revision | None = None
        self._needs_tuning = settings.tuned_export_path is not None  # The file may be of other settings or logs.
        self._export_writer = ExportWriter(directory, settings)
        self._revision_jobs = RevisionJobs(self._update_export)
        self._error_count = 0  # Since the last completed round.
        self._is_blob_search_due = True  # While the key is refused. A restart may have interrupted a search.
        self._has_ended_round = False
        self._is_declining = True  # Until a receipt shows that the present logs and limits permit a delta.
        self._has_clock_error: bool | None = None

    async def run(self) -> None:
        load_credentials(self._directory)
        if self._settings.tuned_export_path is None:
            save_notice(self._directory, NoticeKind.TUNED_EXPORT, None)
        # A new site reports bad settings at once. In any other, a pending audit or a restored pool must not wait.
        is_new = read_state(self._directory).record is None and not read_manifest(self._directory).match_hash
        try:
            check_export_paths(self._settings)
        except (CoframeError, OSError) as error:
            if is_new or isinstance(error, ConfigError):  # Otherwise `site status` shows it.
                raise
        contributor = LogContributor(self._directory, self._settings, is_daemon=True, logs=self._logs)
        try:
            if is_new:
                with suppress(
                    OSError, StoreUnavailableError
                ):  # Such as a full disk. The session reports it and retries.
                    await asyncio.to_thread(contributor.logs.load_index)
            while self.remaining_round_count != 0 and not self._needs_restart:
                try:
                    await self._run_session(load_credentials(self._directory), contributor)
                except UnconfirmedRootError as error:
                    save_notice(self._directory, NoticeKind.ROOT, f"The site waits, without a penalty: {error}.")
                    await self._wait_after_error(error)
                except PermissionError:  # The directory is another user's.
                    raise
                except OSError as error:
                    await self._wait_after_error(error)
            if not self._needs_restart:
                await self._revision_jobs.wait_for_jobs()
        finally:
            self._revision_jobs.cancel_jobs()
            contributor.gate.close()
            if self._logs is None:
                contributor.logs.close()

    async def _update_export(self) -> None:
        with self._record_failure(NoticeKind.EXPORT, "the newest revision was not exported", clears_notice=False):
            await self._export_writer.update_export()

    async def _wait_after_error(self, error: Exception) -> None:
        self._error_count += 1
        delay_s = ERROR_RETRY_POLICY.compute_delay(self._error_count)
        logger.error("retrying after an error", cause=str(error), delay_s=delay_s)
        await asyncio.sleep(delay_s)

    async def _run_session(self, credentials: Credentials, contributor: LogContributor) -> None:
        """Take part with one key. After a refusal, wait and return: the key may be rotated, reinstated or restored."""
        settings = self._settings

        def record_delay_cause(exchange: Exchange) -> None:
            has_clock_error = exchange.error is not None and exchange.error.endswith(CLOCK_ADVICE)
            if (has_clock_error or exchange.status is not None) and has_clock_error != self._has_clock_error:
                self._has_clock_error = has_clock_error
                save_notice(self._directory, NoticeKind.CLOCK, exchange.error if has_clock_error else None)
            if isinstance(exchange.reply, Refusal) and exchange.reply.reason == Reason.STORAGE_FULL:
                site.delay_cause = RefusalError(exchange.reply.reason, exchange.reply.message)

        client_options = build_client_options(settings.network, credentials.identity, retry_timeout_s=None)
        path = self._directory / CREDENTIALS_FILE_NAME
        outage_advice = f"if other sites reach the pool, check the network, and node_urls and ca_certificate in {path}"
        options = SiteOptions(
            replace(client_options, observer=record_delay_cause, outage_advice=outage_advice),
            max_submissions_per_day=settings.max_submissions_per_day,
            max_disk_bytes=int(settings.max_disk_gb * 1e9),
        )
        async with SiteClient(self._directory, credentials, contributor, options) as site, run_pollers(site):
            try:
                if await self._connect_site(site):
                    await self._run_rounds(site, contributor)
            except RefusalError as error:
                if error.reason == Reason.UNAUTHENTICATED:
                    with suppress(RefusalError, OSError):
                        if await complete_key_change(self._directory, replace(client_options, retry_timeout_s=10)):
                            return
                    if load_credentials(self._directory).key.public_key != credentials.key.public_key:
                        return
                    notice = (
                        f"The pool refuses the key in {self._directory / CREDENTIALS_FILE_NAME}: {error.message}. Ask "
                        "the administrator to reinstate the site or to reissue its invitation; the site keeps retrying."
                    )
                    save_notice(self._directory, NoticeKind.KEY, notice)
                    logger.warning("the pool refuses the site's key", path=str(path))
                    return_blobs = site.kept_rounds.return_blobs_with_refused_key(site.pool, self._is_blob_search_due)
                    self._is_blob_search_due, _ = await asyncio.gather(return_blobs, self._wait_after_error(error))
                else:
                    await self._wait_after_error(error)
                await site.witness.supply_lock.acquire()  # A revoked site's upload to a recovery may outlast the delay.

    async def _connect_site(self, site: SiteClient) -> bool:
        """Return False after a repair of the credentials, which the next session loads."""
        credentials = site.pool.credentials
        logger.info("connecting", name=credentials.name, nodes=" ".join(credentials.identity.node_urls))
        member = await site.pool.get_member()
        if (role := member.role) != Role.SITE:
            raise CoframeError(f"{credentials.name!r} has the role {role}, but only a site can submit deltas")
        if member.name != credentials.name:  # No member is renamed, so the file is damaged.
            await asyncio.to_thread(save_member_name, self._directory, credentials.key.public_key, member.name)
            path = self._directory / CREDENTIALS_FILE_NAME
            await self._wait_after_error(
                IntegrityError(f"{path} had the name {credentials.name!r}, expected {member.name!r}; it is corrected")
            )
            return False
        save_notice(self._directory, NoticeKind.KEY, None)
        if credentials.identity.root_fingerprint:
            save_notice(self._directory, NoticeKind.ROOT, None)
        policy = self._settings.disclosure
        if not read_manifest(self._directory).pins.confirmed_quorum:
            policy = pin_disclosure_policy(self._directory, policy, await site.options.cache.get_next_terms(site.pool))
        self._settings = msgspec.structs.replace(self._settings, disclosure=policy)
        site.options = replace(site.options, disclosure_limits=policy)
        with suppress(OSError):  # A full disk must not cost a pending audit.
            await asyncio.to_thread(commit_other_settings, self._directory)
        return True

    async def _run_rounds(self, site: SiteClient, contributor: LogContributor) -> None:
        logs = contributor.logs

        async def prepare_training(current: Round) -> None:
            self._monitor.check_inputs()
            await wait_for_transitions(site, logs, current)

        site.before_training = prepare_training
        with self._record_failure(NoticeKind.EXPORT, "an export cannot be written"):
            check_export_paths(self._settings)
        with suppress(OSError):
            remove_partial_exports(self._settings)
        opening = asyncio.create_task(self._open_logs(site, logs))
        try:
            while site.store.state.pending is not None:  # The audit is answered from the trace, and needs no logs.
                await self._run_round(site)
            await opening
        except RefusalError:
            await asyncio.wait([opening])  # Its thread cannot be cancelled, and the next session uses the same logs.
            raise
        finally:
            opening.cancel()
            await asyncio.gather(opening, return_exceptions=True)
        if self._settings.export_path or self._settings.tuned_export_path:
            with self._record_failure(NoticeKind.EXPORT, "the stored revision cannot be checked", clears_notice=False):
                await site.witness.fetch_current_log()  # The pool may have abandoned that revision.
                await site.chain.apply_discontinuities()
        while not self._needs_restart:
            await self._process_revision(site, contributor)
            if self.remaining_round_count == 0:
                return
            with self._record_failure(NoticeKind.LOGS, "the logs are unusable", clears_notice=False):
                await asyncio.to_thread(logs.rescan_if_due)
            await self._run_round(site)

    async def _open_logs(self, site: SiteClient, logs: SiteLogs) -> None:
        """Logs that have never matched the pool end the process, as a configuration error."""
        config, _ = await site.options.cache.get_current_config(site.pool)
        stem = (await site.options.cache.get_assets(site.pool, config.assets)).stem
        try:
            await asyncio.to_thread(logs.prepare_sample, stem, config)
        except (LogError, EncoderError) as error:
            self._report_failure(NoticeKind.LOGS, "the logs are unusable", error)
            if not (isinstance(error, StoreUnavailableError) or read_manifest(self._directory).match_hash):
                raise
            return
        except (IntegrityError, OSError) as error:  # Such as a damaged list of the held-out episodes, or a full disk.
            self._report_failure(NoticeKind.LOGS, "the logs are unusable", error)
            return
        save_notice(self._directory, NoticeKind.LOGS, None)

    async def _run_round(self, site: SiteClient) -> None:
        try:
            current = None if site.store.state.pending else await site.wait_for_round()
            if current is not None and self._monitor.reload_settings():
                self._needs_restart = True
                return
            self._record_entry(await site.run_round(current))
            self._error_count = 0
        except (CoframeError, OSError) as error:
            if _is_fatal(error):
                raise
            site.delay_cause = error
            await self._wait_after_error(error)

    def _report_failure(self, kind: NoticeKind, event: str, error: Exception) -> None:
        logger.error("retrying after an error", cause=f"{event}: {error}")
        save_notice(
            self._directory, kind, f"{event.capitalize()}: {error}\n  What to do: {get_advice(LOCAL_ERROR_CODE)}"
        )

    @contextmanager
    def _record_failure(self, kind: NoticeKind, event: str, clears_notice: bool = True) -> Iterator[None]:
        """Keep a failure between two rounds from the other work, and show it in ``site status``."""
        try:
            yield
        except (CoframeError, OSError) as error:
            if _is_fatal(error):
                raise
            self._report_failure(kind, event, error)
        else:
            if clears_notice:
                save_notice(self._directory, kind, None)

    def _record_entry(self, entry: HistoryEntry) -> None:
        code, message, advice = summarize_entry(entry)
        details = {key: value for key, value in {"cause": message, "advice": advice}.items() if value}
        log = logger.info if code == ACCEPTED_CODE and not advice else logger.warning
        log("round ended", round=entry.round_number, result=str(code), revision=entry.revision, **details)
        self._has_ended_round = True
        if entry.receipt is not None:
            save_notice(self._directory, NoticeKind.LOGS, None)
        if entry.receipt is not None or code in (DISCLOSURE_LIMIT_CODE, INSUFFICIENT_VARIETY_CODE):
            self._is_declining = code in (DISCLOSURE_LIMIT_CODE, INSUFFICIENT_VARIETY_CODE)
        is_nonparticipant = entry.receipt is None and code in (Reason.LATE, Reason.NOT_ON_ROSTER)
        if self.remaining_round_count is not None and not is_nonparticipant:
            self.remaining_round_count -= 1

    async def _process_revision(self, site: SiteClient, contributor: LogContributor) -> None:
        """Export the head and start its background jobs, unless that is done. Each goes on if the other fails."""
        if site.chain.head is None:
            return
        head = site.get_head()
        needs_export = self._settings.export_path is not None and head != self._exported_revision
        # A skipped round downloads no weights. Before a round has ended, the stored head may be obsolete.
        may_download = needs_export if self._has_ended_round else _holds_base_of_next_round(site)
        if site.weights.digest != head.weights.digest and not may_download:
            return
        needs_jobs = head != self._scored_revision if self._has_ended_round else self._needs_tuning
        with self._record_failure(NoticeKind.EXPORT, "the newest revision was not exported or scored"):
            if await self._is_outdated(site, head):
                return
            if not (needs_export or needs_jobs):
                await self._export_writer.update_export()  # Training can have fitted the first rotation.
                return
            await site.restore_weights(head.weights)
            weights = await asyncio.to_thread(site.weights.get_weights().copy)  # The next update changes them in place.
            loaded = await run_until_first(
                load_revision(site.pool, site.options.cache, head, weights),
                site.raise_on_outage(f"the configuration of revision {head.number}"),
            )
            create_model = partial(_create_model, contributor)
            if needs_jobs and self._has_ended_round:
                with self._record_failure(NoticeKind.LOGS, "the logs are unusable"):
                    self._start_scoring(site, await asyncio.to_thread(create_model, loaded))
            selector = ExportSelector(self._directory, self._settings, create_model)
            selected = await run_until_first(
                selector.select_revision(site.pool, site.options.cache, loaded),
                site.raise_on_outage("the revision that export_revision selects"),
            )
            pool_id, revision_hash = site.pool.credentials.identity.pool_id, hash_message(selected.header)
            if needs_jobs and self._settings.tuned_export_path is not None:
                with self._record_failure(NoticeKind.LOGS, "the logs are unusable"):
                    model = await asyncio.to_thread(create_model, selected)
                    self._revision_jobs.submit_tuning(model, pool_id, revision_hash)
                    self._needs_tuning = False
            if needs_export:
                layout = await asyncio.to_thread(contributor.logs.resolve_layout, selected.assets.stem)
                metadata = describe_revision(pool_id, selected.header.number, revision_hash)
                has_head_assets = selected.config.assets == loaded.config.assets
                if has_head_assets and self._export_writer.lacks_offset(loaded.config, loaded.assets):
                    with self._record_failure(NoticeKind.LOGS, "the logs are unusable", clears_notice=False):
                        await asyncio.to_thread(lambda: create_model(loaded).update_centering())
                self._export_writer.revision = ExportedRevision(
                    *selected[1:], layout, metadata, contributor.logs.camera
                )
                self._exported_revision = head
            await self._export_writer.update_export()
            check_export_paths(self._settings)  # The tuned export is written later, by a background job.

    async def _is_outdated(self, site: SiteClient, head: Revision) -> bool:
        """Return whether the pool had a later revision than ``head`` when this daemon first asked, and still has."""
        if head.number < self._min_revision_number:
            current = await run_until_first(site.pool.get_head(), site.raise_on_outage("the newest revision"))
            self._min_revision_number = min(self._min_revision_number, current.message.number)
        return head.number < self._min_revision_number

    def _start_scoring(self, site: SiteClient, model: SiteModel) -> None:
        record, may_report = site.store.state.record, not self._is_declining
        try:
            quorum = model.config.rounds.quorum if record is None else record.message.quorum
            check_submission(model.config, quorum, model.source.transition_count, self._settings.disclosure)
        except DisclosureError:
            may_report = False
        self._revision_jobs.submit_scoring(model, may_report)
        self._scored_revision = site.get_head()
