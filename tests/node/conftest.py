import pytest

from tests.support.api_node import start_api_node


@pytest.fixture
async def api_node(tmp_path, monkeypatch):
    """No limit on a rate, and no wait for a core worker, delays or refuses a request."""
    monkeypatch.setattr("coframe.node.api.refusal_pauses.REFUSAL_PAUSE_S", 0)
    monkeypatch.setattr("coframe.node.api.recovery_routes.FAILOVER_S", 0)
    monkeypatch.setattr("coframe.node.rate_limits.PACED_REQUESTS_PER_S", 1000)
    monkeypatch.setattr("coframe.node.rate_limits.TokenBucket.consume_token", lambda *_: None)
    async with start_api_node(tmp_path / "pool") as node:
        yield node
