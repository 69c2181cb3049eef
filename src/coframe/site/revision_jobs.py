"""What the daemon does with each revision in the background: it scores it, reports the score, and fine-tunes it."""

import asyncio
import secrets
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

import structlog

from coframe.audit.disclosure import DisclosureError
from coframe.client.credentials import Credentials, load_credentials
from coframe.client.network_settings import build_client_options
from coframe.client.transport import PoolClient
from coframe.concurrency.background import LatestJobRunner
from coframe.protocol.error_reports import ERROR_REPORT_PATH, ErrorReport, HeldOutScore
from coframe.protocol.site_errors import assess_scores
from coframe.site.disclosure_policy import DEFAULT_EXAMPLE_COUNT
from coframe.site.evaluation_files import ScoreHistory, load_record, save_record
from coframe.site.export_files import write_export
from coframe.site.manifest import read_manifest
from coframe.site.model_limits import collect_model_limits
from coframe.site.notices import NoticeKind, save_notice
from coframe.site.readers import check_readers, fetch_reader_history
from coframe.site.settings import SiteSettings
from coframe.site.site_model import SiteModel

REPORT_TIMEOUT_S = 10.0  # The next report repeats the scores of one that failed.

logger = structlog.get_logger()


def record_score(model: SiteModel) -> ScoreHistory:
    """Update the input transform, and add the revision's score to the stored history."""
    model.on_step()
    history = ScoreHistory()
    model.update_centering()
    model.update_rotation()
    if model.source.held_out_episode_count:
        history = (load_record(model.directory, ScoreHistory) or history).add_score(
            model.sample_hash, model.compute_score()
        )
    save_record(model.directory, history)
    model.update_camera()  # Last, because it compares with the rotation, and a change leaves ``model`` outdated.
    return history


class RevisionJobs:
    """Each kind of job has its own runner, so that neither fine-tuning nor the network delays a score."""

    def __init__(self, after_scoring: Callable[[], Awaitable[None]]) -> None:
        """Scoring can change the input transform, so ``after_scoring`` updates the export."""
        self._after_scoring = after_scoring
        self._scoring = LatestJobRunner("the revision was not scored")
        self._reporting = LatestJobRunner("the error report was not sent")
        self._tuning = LatestJobRunner("the tuned export was not updated")

    def submit_scoring(self, model: SiteModel, may_report: bool) -> None:
        """``model.weights`` must not change afterwards. ``may_report`` is false while the site declines rounds."""
        self._scoring.submit_job(partial(self._score_revision, model, may_report))

    def submit_tuning(self, model: SiteModel, pool_id: str, revision_hash: str) -> None:
        if (path := model.settings.tuned_export_path) is not None:
            self._tuning.submit_job(partial(_update_tuned_export, model, pool_id, revision_hash, path))

    async def wait_for_jobs(self) -> None:
        for runner in (self._scoring, self._reporting, self._tuning):
            await runner.wait_for_jobs()

    def cancel_jobs(self) -> None:
        for runner in (self._scoring, self._reporting, self._tuning):
            runner.cancel_jobs()

    async def _score_revision(self, model: SiteModel, may_report: bool) -> None:
        history = await asyncio.to_thread(record_score, model)
        if history.scores:
            self._report_scores(model, history, may_report)
        await self._after_scoring()

    def _report_scores(self, model: SiteModel, history: ScoreHistory, may_report: bool) -> None:
        error = assess_scores("", history.scores)
        if error.finding is None:
            logger.info("revision scored", revision=error.revision, ratio=round(error.one_step_ratio, 3))
        else:
            logger.warning("the model does poorly here", cause=error.description, advice=error.remedy)
        if may_report and model.settings.disclosure.report_errors:
            self._reporting.submit_job(partial(_send_report, model, history))


async def _send_report(model: SiteModel, history: ScoreHistory) -> None:
    await send_error_report(load_credentials(model.directory), model.settings, history.scores, model.directory)


async def send_error_report(
    credentials: Credentials, settings: SiteSettings, scores: tuple[HeldOutScore, ...], directory: Path | None = None
) -> None:
    """Use a client of its own, whose failures do not move the round's requests to another node."""
    sender = credentials.identity.pool_id, credentials.name, credentials.key.public_key
    report = ErrorReport(*sender, scores, limits=collect_model_limits(settings))
    options = build_client_options(settings.network, credentials.identity, REPORT_TIMEOUT_S)
    async with PoolClient(credentials, options) as pool:
        if (accepted := settings.disclosure.readers) is not None:
            grant_times_ms = read_manifest(directory).reader_grant_times_ms if directory else {}
            try:
                check_readers(await fetch_reader_history(pool), accepted, grant_times_ms)
            except DisclosureError as error:
                logger.info("the error report is not sent", cause=str(error))
                return
        await pool.request("PUT", ERROR_REPORT_PATH, object, credentials.key.sign_message(report))


async def _update_tuned_export(model: SiteModel, pool_id: str, revision_hash: str, path: Path) -> None:
    """A failure leaves an earlier revision in ``path``, so it is a notice until an export succeeds."""
    try:
        await asyncio.to_thread(_export_tuned, model, pool_id, revision_hash, path)
    except Exception as error:
        text = (
            f"The tuned export {path} was not updated to revision {model.revision}: {str(error) or repr(error)}\n"
            "  What to do: correct the cause. The site tries again with the next revision, and when it starts."
        )
        save_notice(model.directory, NoticeKind.TUNED_EXPORT, text)
        raise
    save_notice(model.directory, NoticeKind.TUNED_EXPORT, None)


def _export_tuned(model: SiteModel, pool_id: str, revision_hash: str, path: Path) -> None:
    if model.source.cached_count < DEFAULT_EXAMPLE_COUNT:  # After a start, a rescan or a declined round.
        model.source.start_filling(DEFAULT_EXAMPLE_COUNT, secrets.token_bytes(32))
        model.source.wait_for_refill()
    model.on_step()
    tuned = model.fine_tune()
    content = model.encode_export(pool_id, revision_hash, tuned)
    write_export(path, content)
    logger.info("tuned export written", revision=model.revision, ratio=round(tuned.tuned_ratio, 3))
