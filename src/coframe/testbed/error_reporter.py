"""A simulated site's error report, which costs the nodes a connection and a metadata write for each revision."""

import asyncio
from functools import partial

from coframe.aggregation.validation import measure_held_out_ratios
from coframe.concurrency.background import LatestJobRunner
from coframe.model.data import Episodes
from coframe.protocol.error_reports import HeldOutScore
from coframe.protocol.gate_config import Q16_ONE
from coframe.site.client import SiteClient
from coframe.site.revision_jobs import send_error_report
from coframe.site.settings import SiteSettings

SAMPLE_COUNT = 16  # Far fewer than a daemon's, since one process scores for many sites.


class ErrorReporter:
    """The site holds out no episodes, so its ratio on a sample of ``episodes`` fills every 1-step field."""

    def __init__(self, client: SiteClient, settings: SiteSettings, episodes: Episodes) -> None:
        self._client, self._settings, self._episodes = client, settings, episodes
        self.runner = LatestJobRunner("the error report was not sent")

    async def report_head(self) -> None:
        """Score the head, whose weights the site must hold, and send the report in the background."""
        client, head = self._client, self._client.get_head()
        config = await client.options.cache.get_revision_config(client.pool, head)
        ratios = await asyncio.to_thread(
            measure_held_out_ratios, config.model, client.weights.get_weights(), self._episodes, SAMPLE_COUNT
        )
        one_step, five_step = round(Q16_ONE * ratios.one_step), round(Q16_ONE * ratios.five_step)
        scores = (HeldOutScore(head.number, one_step, five_step, one_step, one_step),)
        self.runner.submit_job(partial(send_error_report, client.pool.credentials, self._settings, scores))
