"""A site with two sources and ``--metrics-address``, against a real node."""

import asyncio
import json
import re
import socket
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

import numpy as np
import pytest
from prometheus_client.parser import text_string_to_metric_families

from coframe.admin.ports import allocate_loopback_address
from coframe.protocol.config_files import ConfigError
from coframe.site.declaration import load_settings
from coframe.site.log_usage import LogUsage
from coframe.site.monitoring import serve_monitoring
from coframe.site.state import read_history
from tests.site.mock_pool import wait_until
from tests.site.test_commands import administrator, allow_rounds, run_command  # noqa: F401 (a fixture)
from tests.site.view_logs import write_view_logs


def fetch_page(port, path):
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://127.0.0.1:{port}{path}"
        ) as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def scrape_metrics(port):
    families = text_string_to_metric_families(fetch_page(port, "/metrics")[1])
    return {(sample.name, *sample.labels.values()): sample.value for item in families for sample in item.samples}


@pytest.mark.slow
async def test_site_with_two_sources_serves_its_metrics_and_shows_its_usage(administrator, tmp_path):  # noqa: F811
    directory, port = tmp_path / "site", allocate_loopback_address().api_port
    sources = [tmp_path / "north", tmp_path / "south"]
    for seed, source in enumerate(sources):
        source.mkdir()
        write_view_logs(source / "logs.hdf5", seed, 3)
    for name in ("dock", "rival"):
        await run_command("pool", "enroll", name, "-c", tmp_path / "pool/admin", "--output-directory", tmp_path / name)
    arguments = "--data", sources[0], "--data", sources[1], "--min-transition-count", 0
    await run_command("site", "join", *(tmp_path / "dock").iterdir(), "-d", directory, *arguments)
    assert load_settings(directory).sources == tuple(sources)
    command = [
        sys.executable,
        "-m",
        "coframe",
        "site",
        "run",
        "-d",
        directory,
        "--metrics-address",
        f"127.0.0.1:{port}",
    ]
    with subprocess.Popen(command) as daemon:
        try:
            await allow_rounds(administrator, 1)
            await wait_until(lambda: daemon.poll() is not None or read_history(directory).entries)
            await wait_until(lambda: scrape_metrics(port).get(("coframe_site_recent_rounds", "accepted")) == 1)
            await wait_until(lambda: ("coframe_site_pool_round",) in scrape_metrics(port))
            metrics, page = scrape_metrics(port), fetch_page(port, "/metrics")[1]
            assert fetch_page(port, "/health") == (200, '{"is_healthy": true, "problems": []}')
            with (directory / "site.toml").open("a") as file:
                file.write("min_quorum = 0\n")
            await wait_until(lambda: fetch_page(port, "/health")[0] == 503)
        finally:
            daemon.kill()
    alerts = (Path(__file__).parents[2] / "deploy/prometheus/site-alerts.yml").read_text()
    assert set(re.findall(r"\bcoframe_site_\w+", alerts)) <= {key[0] for key in metrics}
    assert "rival" not in page and str(tmp_path) not in page
    assert (metrics["coframe_site_pool_quorum",], metrics["coframe_site_rounds_since_accepted",]) == (1, 0)
    logs = json.loads(await run_command("site", "status", "-d", directory, "--json"))["logs"]
    assert 0 < logs["used_count"] == metrics["coframe_site_used_transitions",] <= logs["transition_count"]
    inspected = json.loads(await run_command("data", "inspect", sources[0], "--json"))
    assert inspected["transition_count"] < logs["transition_count"] <= 2 * inspected["transition_count"]
    output = await run_command("site", "status", "-d", directory)
    assert f"trained on about {logs['used_count']:,} of" in output and "1 of 1 ended rounds" in output


async def test_site_without_a_pool_is_unhealthy_and_a_used_port_is_refused(tmp_path):
    port = allocate_loopback_address().api_port
    with socket.create_server(("127.0.0.1", port)), pytest.raises(ConfigError, match=f"port {port} of .*in use"):
        await serve_monitoring(tmp_path, "127.0.0.1", port).__aenter__()
    async with serve_monitoring(tmp_path, "127.0.0.1", port):
        status, text = await asyncio.to_thread(fetch_page, port, "/health")
        assert (await asyncio.to_thread(scrape_metrics, port))["coframe_site_healthy",] == 0
    assert (status, json.loads(text)["problems"]) == (503, ["pool_unreachable", "state_unreadable"])


@pytest.mark.parametrize("count", [0, 1000, 300_000])
def test_used_transitions_count_once(count):
    usage, ids = LogUsage(transition_count=10**9), np.arange(count, dtype=np.uint64) + np.uint64(2**62)
    for part in (*np.array_split(ids, 4), ids[::2]):
        usage = usage.add_transitions(part)
    assert usage.estimate_used_count() == pytest.approx(count, rel=0.05 * (count > 1000))
