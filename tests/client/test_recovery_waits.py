"""What a command says during the last steps of a recovery."""

from unittest.mock import AsyncMock, Mock

import pytest

from coframe.cli.pool import reconcile, status
from coframe.protocol.errors import CoframeError
from coframe.protocol.recovery import RecoveryStatus

ENDING, SERVING = RecoveryStatus("recovering"), RecoveryStatus()


async def test_full_disk_after_a_discontinuity_ends_the_command_with_its_cause():
    client = Mock(request=AsyncMock(side_effect=[ENDING, RecoveryStatus("recovering", is_storage_full=True), SERVING]))
    with pytest.raises(CoframeError, match=r"lack the disk space.*repeat this command"):
        await reconcile.wait_for_resumption(client, 0)


async def test_long_step_after_a_discontinuity_prints_a_notice(monkeypatch, capsys):
    monkeypatch.setattr(reconcile, "NOTICE_INTERVAL_S", 0)
    await reconcile.wait_for_resumption(Mock(request=AsyncMock(side_effect=[ENDING, SERVING])), 0)
    assert "log_step_failed" in capsys.readouterr().err


@pytest.mark.parametrize(
    ("first", "timeout_s", "expected_request_count"),
    [(ENDING, 60, 2), (ENDING, 0, 1), (RecoveryStatus("recovering", 1, ("a",)), 60, 1), (SERVING, 60, 1)],
)
async def test_status_waits_only_for_a_recovery_that_needs_nobody(
    monkeypatch, first, timeout_s, expected_request_count
):
    monkeypatch.setattr(status, "RECOVERY_END_TIMEOUT_S", timeout_s)
    client = Mock(request=AsyncMock(side_effect=[Mock(recovery=first), Mock(recovery=SERVING)]))
    await status.fetch_status(client)
    assert client.request.await_count == expected_request_count
