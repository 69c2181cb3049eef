"""When a site gives up a late audit."""

import asyncio
from unittest.mock import AsyncMock, Mock

from coframe.site.client import MIN_LATE_AUDIT_TIMEOUT_S, SiteClient


async def test_two_quick_openings_do_not_end_a_late_audit(monkeypatch):
    monkeypatch.setattr(asyncio, "sleep", sleep := AsyncMock(return_value=False))
    statuses = [Mock(record=Mock(message=Mock(round_number=number))) for number in (1, 2, 3)]
    assert not await SiteClient._wait_for_second_opening(Mock(pool=Mock(get_round=AsyncMock(side_effect=statuses))))
    assert sum(call.args[0] for call in sleep.call_args_list) > MIN_LATE_AUDIT_TIMEOUT_S / 2
