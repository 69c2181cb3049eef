import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from coframe.client.attempt import ClientState
from coframe.client.credentials import Credentials
from coframe.client.network_settings import NetworkSettings, build_client_options
from coframe.client.no_proxy import is_exempt_from_proxy
from coframe.protocol.members import PoolIdentity
from coframe.protocol.signatures import SigningKey


@pytest.mark.parametrize(
    ("host", "no_proxy", "expected"),
    [
        ("node.pool.example", "", False),
        ("node.pool.example", "*", True),
        ("node.pool.example", "*,other.example", False),
        ("node.pool.example", "*.pool.example", False),
        ("node.pool.example", "other.example, POOL.example", True),
        ("node.pool.example.", ".pool.example", True),
        ("pool.example", ".pool.example.", True),
        ("carpool.example", "pool.example", False),
        ("node.pool.example", "node.pool.example:7400", True),
        ("node.pool.example", "node.pool.example:443", False),
        ("10.1.2.3", "10.1.2.3", True),
        ("10.1.2.3", "2.3", False),
        ("10.1.2.3", "pool.example,10.1.9.9/16", True),
        ("10.2.2.3", "10.1.0.0/16", False),
        ("10.1.2.3", "10.1.2.3/33,::/0", False),
        ("[fd00::7]", "fd00:0::7", True),
        ("[fd00::7]", "fc00::/7", True),
        ("[fe00::7]", "fc00::/7", False),
    ],
)
def test_host_is_matched(host, no_proxy, expected):
    assert is_exempt_from_proxy(f"https://{host}:7400", no_proxy) == expected


@pytest.mark.parametrize("is_exempt_first", [False, True])
async def test_only_the_exempt_node_is_reached_directly(monkeypatch, is_exempt_first):
    async def reply_as_node(_):
        return web.Response(text="node")

    async def reply_as_proxy(_):
        return web.Response(text="proxy")

    async with RawTestServer(reply_as_node, host="127.0.5.1") as node, RawTestServer(reply_as_proxy) as proxy:
        monkeypatch.setenv("http_proxy", f"http://127.0.0.1:{proxy.port}")
        monkeypatch.setenv("no_proxy", "127.0.5.0/24")
        expected = {f"http://127.0.5.1:{node.port}": "node", f"http://127.0.6.1:{node.port}": "proxy"}
        identity = PoolIdentity("0" * 64, tuple(sorted(expected, reverse=not is_exempt_first)), None)
        options = build_client_options(NetworkSettings(), identity, None)
        client = ClientState(Credentials(identity, "site", SigningKey.generate()), options)
        async with client.use_session(False) as session:
            actual = {url: await (await session.get(url)).text() for url in expected}
        await client.close()
    assert actual == expected


def test_unsupported_proxy_is_ignored_if_every_node_is_exempt(monkeypatch):
    monkeypatch.setenv("https_proxy", "socks5://proxy:1080")
    monkeypatch.setenv("no_proxy", "pool.example")
    identity = PoolIdentity("0" * 64, ("https://a.pool.example:7400", "https://b.pool.example:7400"), None)
    assert build_client_options(NetworkSettings(), identity, None).proxy is None
