"""The start of ``coframe site run``, at which unreadable settings must not cost a pending audit."""

from contextlib import closing
from pathlib import Path

import structlog
from msgspec.structs import replace

from coframe.client.credentials import load_credentials
from coframe.client.network_settings import SETTINGS_FILE_NAME, build_client_options
from coframe.protocol.api import SubmissionStatus
from coframe.protocol.errors import CoframeError
from coframe.site.advice import summarize_entry
from coframe.site.agent import MAX_ERROR_DELAY_S, SiteAgent
from coframe.site.client import SiteClient
from coframe.site.log_contributor import LogContributor
from coframe.site.options import SiteOptions
from coframe.site.settings import SiteSettings, load_settings
from coframe.site.settings_copy import load_settings_copy, read_settings_version
from coframe.site.state import read_state

logger = structlog.get_logger()


async def _answer_pending_audit(directory: Path, cause: str, finishes_round: bool = False) -> None:
    """Answer with the limits and the proxy of the previous start. A delta that the pool lacks is not sent."""
    if (copy := load_settings_copy(directory)) is None or copy.network is None:
        return
    try:
        if (pending := read_state(directory).pending) is None:
            return
        logger.warning("resuming the pending audit with the previous settings", cause=cause)
        credentials = load_credentials(directory)
        client_options = build_client_options(copy.network, credentials.identity, MAX_ERROR_DELAY_S)
        options = SiteOptions(client_options, disclosure_limits=copy.disclosure)
        with closing(LogContributor(directory, SiteSettings(thread_count=copy.thread_count))) as contributor:
            async with SiteClient(directory, credentials, contributor, options) as site:
                target = f"/v1/rounds/{pending.record.message.round_number}/submission"
                if not (pending.receipt or (await site.pool.request("GET", target, SubmissionStatus)).receipt):
                    raise CoframeError("the delta has no receipt, and is not sent without the present limits")
                submission = await site.load_submission()
                await site.answer_audit(submission, await site.submit(submission))
                if finishes_round:  # With the default limits, the daemon could record the round as declined.
                    entry = await site.run_round()
                    logger.info("round ended", round=entry.round_number, result=str(summarize_entry(entry)[0]))
    except (CoframeError, OSError) as error:
        logger.warning("the pending audit was not resumed", cause=str(error))


async def run_site(directory: Path, data: Path | None = None, round_count: int | None = None) -> None:
    """Run the daemon. ``data`` overrides the key of ``site.toml``."""
    try:
        settings = load_settings(directory)
    except (CoframeError, OSError) as error:
        await _answer_pending_audit(directory, str(error))
        raise
    copy = load_settings_copy(directory)
    if copy is not None and copy.settings_version is not None and read_settings_version(directory) is None:
        path = directory / SETTINGS_FILE_NAME
        logger.warning("a file is missing or empty, so the settings have their defaults", path=str(path))
        await _answer_pending_audit(directory, f"{path} is missing or empty", finishes_round=True)
    await SiteAgent(directory, replace(settings, data=data or settings.data), round_count).run()
