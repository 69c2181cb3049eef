import asyncio
import ssl
from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from coframe.node.etcd.guard import MemberStatus
from coframe.node.etcd.process import EtcdExitError, EtcdVersionError, find_etcd_executable, run_etcd
from coframe.node.etcd.versions import check_cluster_version
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.storage.metadata.gateway import EtcdGateway
from tests.support.clusters import MetadataCluster


@pytest.mark.parametrize(
    ("output", "message"),
    [
        ("etcd Version: 3.3.25", r"version 3\.3, expected"),
        ("etcd Version: 3.6.18", r"version 3\.6,"),
        ("etcd Version: 3.7.0", r"version 3\.7,"),
        ("etcd Version: 3.5.7", "has no TLS 1.3"),
        ("etcd Version: 3.4.16 Go Version: go1.12.17", "has no TLS 1.3"),
        ("x", "printed 'x'"),
    ],
)
def test_an_unsupported_version_is_refused(tmp_path, output, message):
    executable = tmp_path / "etcd"
    executable.write_text(f"#!/bin/sh\necho '{output}'\n")
    executable.chmod(0o700)
    with pytest.raises(CoframeError, match=message):
        find_etcd_executable(str(executable))


@pytest.mark.parametrize(
    ("peer_versions", "error_type"),
    [
        (["3.4.16", "3.5.16"], None),
        (["3.5.16", "3.5.30"], EtcdVersionError),
        (["3.5.16", None], UnavailableError),
    ],
)
async def test_a_node_with_an_older_etcd_than_all_others_keeps_its_voter(
    tmp_path, monkeypatch, peer_versions, error_type
):
    (executable := tmp_path / "etcd").write_text("#!/bin/sh\necho 'etcd Version: 3.4.23'\n")
    executable.chmod(0o700)
    nodes = [SimpleNamespace(supervisor_url=version) for version in (None, *peer_versions)]
    state = SimpleNamespace(
        node_set=SimpleNamespace(nodes=nodes, serving_nodes=nodes),
        settings=SimpleNamespace(etcd=SimpleNamespace(executable=str(executable))),
        ssl_context=None,
    )
    monkeypatch.setattr(
        EtcdGateway, "connect_tls", lambda url, _: AsyncMock(call_once=AsyncMock(return_value={"version": url}))
    )
    statuses = [node.supervisor_url and MemberStatus("running", "", has_quorum=True) for node in nodes]
    with pytest.raises(error_type, match=r"3\.4, but the other nodes run 3\.5\.16") if error_type else nullcontext():
        await check_cluster_version(state, statuses)


async def test_the_cause_of_a_crash_is_reported_and_not_its_stack_trace(tmp_path):
    script = "[ $1 = --version ] && echo 'etcd Version: 3.4.23' && exit\n"
    script += "printf 'panic: cause\\n\\nmain.main()\\n\\tmain.go:28\\n' >&2"
    (executable := tmp_path / "etcd").write_text(f"#!/bin/sh\n{script}\n")
    executable.chmod(0o700)
    async with run_etcd(str(executable), {"name": "a"}, tmp_path) as process:
        with pytest.raises(EtcdExitError, match=r"panic: cause$"):
            await process.run_while_alive(asyncio.Event().wait())


async def test_the_raft_port_accepts_only_tls_1_3(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        address, context = cluster.settings.nodes[0], cluster.get_node_directory(1).create_node_client_context()
        _, writer = await asyncio.open_connection(address.host, address.etcd_peer_port, ssl=context)
        writer.close()
        context.minimum_version = context.maximum_version = ssl.TLSVersion.TLSv1_2
        with pytest.raises(ssl.SSLError, match="HANDSHAKE_FAILURE"):
            await asyncio.open_connection(address.host, address.etcd_peer_port, ssl=context)
