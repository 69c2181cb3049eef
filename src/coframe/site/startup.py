"""The start of ``coframe site run``, at which unreadable settings must not cost a pending audit."""

from contextlib import closing
from pathlib import Path

import structlog
from msgspec.structs import replace

from coframe.client.credentials import load_credentials
from coframe.client.network_settings import build_client_options
from coframe.protocol.api import SubmissionStatus
from coframe.protocol.errors import CoframeError
from coframe.site.agent import MAX_ERROR_DELAY_S, SiteAgent
from coframe.site.client import SiteClient
from coframe.site.declaration import SettingsMonitor, load_declared_settings
from coframe.site.log_contributor import LogContributor
from coframe.site.options import SiteOptions
from coframe.site.site_logs import SiteLogs
from coframe.site.state import read_state

logger = structlog.get_logger()


async def _answer_pending_audit(directory: Path, cause: str) -> None:
    """Answer with the manifest's limits and proxy. A delta that the pool lacks is not sent."""
    try:
        if (settings := load_declared_settings(directory)) is None or (
            pending := read_state(directory).pending
        ) is None:
            return
        logger.warning("resuming the pending audit with the previous settings", cause=cause)
        credentials = load_credentials(directory)
        client_options = build_client_options(settings.network, credentials.identity, MAX_ERROR_DELAY_S)
        options = SiteOptions(client_options, disclosure_limits=settings.disclosure)
        with closing(LogContributor(directory, settings)) as contributor:
            async with SiteClient(directory, credentials, contributor, options) as site:
                target = f"/v1/rounds/{pending.record.message.round_number}/submission"
                if not (pending.receipt or (await site.pool.request("GET", target, SubmissionStatus)).receipt):
                    raise CoframeError("the delta has no receipt, and is not sent without the present limits")
                submission = await site.load_submission()
                await site.answer_audit(submission, await site.submit(submission))
    except (CoframeError, OSError) as error:
        logger.warning("the pending audit was not resumed", cause=str(error))


async def run_site(
    directory: Path, data: Path | tuple[Path, ...] | None = None, round_count: int | None = None
) -> None:
    """Run the daemon. ``data`` overrides the key of ``site.toml``."""
    try:
        monitor = SettingsMonitor(directory)
    except (CoframeError, OSError) as error:
        await _answer_pending_audit(directory, str(error))
        raise
    logs: SiteLogs | None = None
    apply_count = monitor.apply_count
    try:
        while round_count != 0:  # An agent returns early after a change of the inputs or the limits.
            settings = replace(monitor.settings, data=data or monitor.settings.data)
            if logs is None or apply_count != monitor.apply_count or not logs.replace_limits(settings):
                if logs is not None:
                    logs.close()
                logs, apply_count = SiteLogs(directory, settings, is_daemon=True), monitor.apply_count
            agent = SiteAgent(directory, settings, round_count, monitor, logs)
            await agent.run()
            round_count = agent.remaining_round_count
    finally:
        if logs is not None:
            logs.close()
