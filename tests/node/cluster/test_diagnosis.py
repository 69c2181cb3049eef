"""Expired certificates, both IP families, exhausted file descriptors, and files that are not Coframe's."""

import asyncio
import json
import os
import resource
import socket
from contextlib import ExitStack
from datetime import timedelta

import psutil
import pytest
from click.testing import CliRunner

from coframe.admin import pki
from coframe.admin.key_rotation import rotate_certificates
from coframe.admin.local_cluster import LocalCluster
from coframe.admin.node_changes import write_replacement_node
from coframe.admin.pool_directory import create_pool
from coframe.admin.ports import allocate_loopback_address
from coframe.cli.addresses import choose_listen_hosts, parse_hosts
from coframe.cli.syntax.pool import POOL_GROUP
from coframe.node.certificates import describe_certificate_warning
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import NodeOptions, build_address
from coframe.protocol.errors import CoframeError
from tests.support.definitions import build_untrained_definition
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_for_log


def issue_certificates(pool_path, lifetime_days: int) -> None:
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(pki, "CERTIFICATE_LIFETIME", timedelta(days=lifetime_days))
        rotate_certificates(pool_path)


def test_the_warning_starts_30_days_before_the_expiry(pool_path):
    create_pool(pool_path, build_untrained_definition(), 1)
    directory = NodeDirectory(pool_path / "node-0")
    issue_certificates(pool_path, 31)
    assert describe_certificate_warning(directory) is None
    issue_certificates(pool_path, 29)
    assert "api.pem expires on" in describe_certificate_warning(directory)


async def test_expired_certificates_are_named_and_the_first_restart_after_a_rotation_is_ready(pool_path):
    async with PoolFixture(pool_path, 3, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        await cluster.stop()
        issue_certificates(pool_path, -1)
        cluster.get_log_path(0).unlink()
        cluster.start()
        await wait_for_log(cluster, 0, "node.pem expired on")
        await wait_for_log(cluster, 2, "certificate_expiry")
        assert "there is no quorum" not in cluster.get_log_path(0).read_text()
        rotate_certificates(pool_path)
        await cluster.stop_node(0)
        cluster.start_node(0)
        await cluster.wait_until_ready()
        assert (await pool.run_round(1))[0].revision == 1


async def test_running_workers_load_a_renewed_certificate(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        issue_certificates(pool_path, -1)
        with pytest.raises(CoframeError, match="is not ready"):
            async with asyncio.timeout(60):
                while True:
                    await cluster.wait_until_ready(timeout_s=0)
        rotate_certificates(pool_path)
        await cluster.wait_until_ready()
        await pool.enroll_sites("a")


async def test_an_invitation_reaches_a_running_node_under_its_alias(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        settings_path, port = pool_path / "node-0" / "node.toml", cluster.settings.address.api_port
        settings_path.write_text('api_aliases = ["localhost"]\n' + settings_path.read_text())
        rotate_certificates(pool_path)
        arguments = [
            "enroll",
            "a",
            "-c",
            pool_path / "admin",
            "--via",
            f"localhost:{port}",
            "--output-directory",
            pool_path / "out",
        ]
        await asyncio.to_thread(CliRunner().invoke, POOL_GROUP, list(map(str, arguments)), catch_exceptions=False)
        urls = json.loads(next(pool_path.glob("out/*.json")).read_text())["identity"]["node_urls"]
        assert urls == [f"https://localhost:{port}"]
        pool.administrator.connection.set_node_urls(urls)
        assert "a" in [member.name for member in await pool.administrator.list_members()]


async def test_ipv4_and_ipv6_hosts_form_one_pool(pool_path):
    options = choose_listen_hosts(NodeOptions(api_worker_count=1), parse_hosts(["a.example", "b.example", "c.example"]))
    addresses = [build_address(host, allocate_loopback_address().api_port) for host in ("::1", "127.0.0.1", "::1")]
    async with PoolFixture(pool_path, 3, 1, addresses, options) as pool, LocalCluster(pool_path):
        await pool.enroll_sites("a")
        assert (await pool.run_round(1))[0].revision == 1


async def test_a_worker_without_file_descriptors_logs_the_remedy_and_recovers(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1), LocalCluster(pool_path) as cluster:
        children = psutil.Process(cluster.get_process_id(0)).children()
        worker = next(child for child in children if "coframe.node.workers.api_worker" in child.cmdline())
        worker.rlimit(resource.RLIMIT_NOFILE, 2 * (worker.num_fds() + 10,))
        with ExitStack() as stack:
            address = cluster.settings.address
            for _ in range(30):
                stack.enter_context(socket.create_connection((address.host, address.api_port)))
            await wait_for_log(cluster, 0, "LimitNOFILE")
        await cluster.wait_until_ready()
        assert worker.is_running()


async def test_no_node_or_command_deletes_an_operators_file(pool_path):
    def list_notes() -> list[str]:
        return sorted(path.read_text() for path in pool_path.rglob("notes.txt"))

    async with PoolFixture(pool_path, 3, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        await pool.run_round(1)
        await cluster.stop()
        for directory, _, _ in os.walk(pool_path):
            (pool_path / directory / "notes.txt").write_text(directory)
        expected = list_notes()
        rotate_certificates(pool_path)
        for round_number in (2, 3):
            await cluster.stop()
            cluster.start()
            await cluster.wait_until_ready()
            assert (await pool.run_round(round_number))[0].revision == round_number
    with pytest.raises(CoframeError, match="is not empty"):
        create_pool(pool_path, build_untrained_definition(), 1)
    with pytest.raises(CoframeError, match="is not empty"):
        write_replacement_node(pool_path, 0, pool_path / "admin")
    assert list_notes() == expected
    assert not any("worker_exited" in cluster.get_log_path(index).read_text() for index in range(3))
