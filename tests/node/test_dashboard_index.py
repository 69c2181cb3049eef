"""A page indexes the newest reports first, although the older ones may be in an archive that does not answer."""

import asyncio
from unittest.mock import Mock

from coframe.node.dashboard import routes
from coframe.node.dashboard.routes import ROUNDS_INDEXED_PER_PAGE, Dashboard


async def test_page_does_not_wait_for_reports_in_a_silent_archive(tmp_path, monkeypatch):
    monkeypatch.setattr(routes, "OLDER_REPORT_TIMEOUT_S", 0.0, raising=False)
    monkeypatch.setattr(routes, "Pages", Mock())
    context, requested_rounds = Mock(), []
    context.runtime.data_directory, context.view.state.ended_round_number = tmp_path, 20
    dashboard = Dashboard(context, Mock(), 0)

    async def read_report(_: Mock, round_number: int) -> None:
        await asyncio.sleep(0.01)
        requested_rounds.append(round_number)
        if round_number < 20:
            await asyncio.Event().wait()

    monkeypatch.setattr(dashboard, "_read_report", read_report)
    await asyncio.wait_for(dashboard._index_rounds(context, ROUNDS_INDEXED_PER_PAGE, 0), 30)
    assert requested_rounds == [20]
