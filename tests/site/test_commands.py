"""The ``coframe site`` commands against a real node, over TLS and through an HTTP proxy."""

import asyncio
import contextlib
import dataclasses
import json
import shutil
import stat
import subprocess
import sys
from urllib.parse import urlsplit

import h5py
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import create_pool
from coframe.cli.syntax.root import ROOT_GROUP
from coframe.client.credentials import load_credentials
from coframe.client.transport import PoolClient
from coframe.node.settings import NodeOptions
from coframe.protocol.errors import CoframeError, RefusalError
from coframe.site.declaration import load_settings
from coframe.site.state import read_history
from tests.site.conftest import QUICK_AUDIT
from tests.site.mock_pool import wait_until
from tests.support.commands import invoke_command
from tests.support.definitions import create_definition, remove_gate_limits


class TunnelProxy:
    """Answers CONNECT for one address, and counts the bytes that it forwards to it."""

    def __init__(self, target_url):
        self.target = urlsplit(target_url)
        self.forwarded_bytes = 0

    async def handle_connection(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
            assert (await reader.readuntil(b"\r\n\r\n")).startswith(f"CONNECT {self.target.netloc} ".encode())
            node_reader, node_writer = await asyncio.open_connection(self.target.hostname, self.target.port)
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await asyncio.gather(
                self._forward_bytes(reader, node_writer, 1), self._forward_bytes(node_reader, writer, 0)
            )

    async def _forward_bytes(self, reader, writer, weight):
        with contextlib.closing(writer):
            while chunk := await reader.read(1 << 16):
                self.forwarded_bytes += weight * len(chunk)
                writer.write(chunk)
                await writer.drain()


async def run_command(*arguments):
    return await asyncio.to_thread(invoke_command, *arguments)


async def allow_rounds(administrator, last_round):
    async with PoolClient(administrator) as client:
        await client.put_settings(replace(await client.get_settings(), last_round=last_round))


@pytest.fixture
async def administrator(tmp_path):
    definition = create_definition(local_steps=20, quorum=1)
    config = replace(definition.config, gates=remove_gate_limits(definition.config.gates), audit=QUICK_AUDIT)
    definition = dataclasses.replace(definition, config=config)
    credentials = create_pool(tmp_path / "pool", definition, 1, options=NodeOptions(api_worker_count=1), last_round=0)
    async with LocalCluster(tmp_path / "pool"):
        yield credentials


async def test_join_warns_of_small_logs_and_names_the_setting(administrator, tmp_path, logs_path):
    await run_command("pool", "enroll", "dock", "-c", tmp_path / "pool" / "admin", "--output-directory", tmp_path / "i")
    arguments = "site", "join", *(tmp_path / "i").iterdir(), "-d", tmp_path / "site", "--data", logs_path
    result = await asyncio.to_thread(CliRunner().invoke, ROOT_GROUP, list(map(str, arguments)))
    assert result.exit_code == 0 and "the logs are too small" in result.stderr
    assert "min_transition_count = 0" in result.stderr and "site join" not in result.stderr
    assert "20 local_steps, min_local_steps is 100" in result.stderr
    assert "set min_local_steps = 20 under [disclosure]" in result.stderr
    assert "quorum is 1, min_quorum is 3" in result.stderr
    policy, path = load_settings(tmp_path / "site").disclosure, tmp_path / "site" / "site.toml"
    assert (policy.min_transition_count, policy.min_local_steps, policy.min_quorum) == (128_000, 100, 3)
    path.write_text(path.read_text().replace("# min_transition_count = 128000", "min_transition_count = 0"))
    assert load_settings(tmp_path / "site").disclosure == policy
    await run_command("site", "apply", "-d", tmp_path / "site")
    policy = load_settings(tmp_path / "site").disclosure
    assert (policy.min_transition_count, policy.min_local_steps, policy.min_quorum) == (0, 100, 3)
    await run_command("pool", "enroll", "bay", "-c", tmp_path / "pool" / "admin", "--output-directory", tmp_path / "j")
    arguments = "site", "join", *(tmp_path / "j").iterdir(), "-d", tmp_path / "trial", "--min-transition-count", 0
    result = await asyncio.to_thread(CliRunner().invoke, ROOT_GROUP, list(map(str, arguments)))
    assert "accepts this pool with min_local_steps = 20 and min_quorum = 1" in result.stderr
    assert "min_quorum is the pool's 1" in (tmp_path / "trial" / "site.toml").read_text()
    policy = load_settings(tmp_path / "trial").disclosure
    assert (policy.min_local_steps, policy.min_quorum) == (20, 1)


async def test_site_joins_trains_rotates_its_key_and_reports(administrator, tmp_path, logs_path):
    directory, invitations = tmp_path / "site", tmp_path / "invitations"
    await run_command("pool", "enroll", "dock", "-c", tmp_path / "pool" / "admin", "--output-directory", invitations)
    (invitation,) = invitations.iterdir()
    proxy = TunnelProxy(administrator.identity.node_urls[0])
    server = await asyncio.start_server(proxy.handle_connection, "127.0.0.1", 0)
    proxy_url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"

    with pytest.raises(CoframeError, match="front_image"):
        await run_command("site", "join", invitation, "-d", directory, "--data", logs_path, "--camera", "wrist")
    arguments = "--data", logs_path, "--proxy", proxy_url, "--min-transition-count", 0
    await run_command("site", "join", invitation, "-d", directory, *arguments)
    assert stat.S_IMODE((directory / "credentials.json").stat().st_mode) == 0o600
    assert load_settings(directory).disclosure.min_local_steps == 20
    with pytest.raises(RefusalError, match="already used"):
        await run_command("site", "join", invitation, "-d", tmp_path / "second")

    # Restoring these two files imitates a rotation that was interrupted after the pool had accepted it.
    # A running daemon could complete it first, and the command would then start another.
    old_key = load_credentials(directory).key.public_key
    shutil.copy(directory / "credentials.json", tmp_path / "old.json")
    await run_command("site", "rotate-key", "-d", directory)
    new_key = load_credentials(directory).key.public_key
    shutil.copy(directory / "credentials.json", directory / "credentials.next.json")
    (tmp_path / "old.json").replace(directory / "credentials.json")
    await run_command("site", "rotate-key", "-d", directory)
    assert old_key != new_key == load_credentials(directory).key.public_key

    command = [sys.executable, "-m", "coframe", "site", "run", "-d", str(directory), "--rounds", "2"]
    with subprocess.Popen(command) as daemon:
        try:
            await allow_rounds(administrator, 1)
            await wait_until(lambda: read_history(directory).entries)
            assert json.loads(await run_command("site", "status", "-d", directory, "--json"))["is_running"]

            await run_command("site", "rotate-key", "-d", directory)
            assert load_credentials(directory).key.public_key not in (old_key, new_key)

            await allow_rounds(administrator, 2)
            await wait_until(lambda: daemon.poll() is not None)
            assert daemon.returncode == 0
        finally:
            daemon.kill()

    status = json.loads(await run_command("site", "status", "-d", directory, "--json"))
    assert (status["is_running"], status["head_revision"]) == (False, 2)
    assert [(entry["round"], entry["result"]) for entry in status["rounds"]] == [(1, "accepted"), (2, "accepted")]
    assert status["rounds"][1]["receipt"]["message"]["commitment_hash"][:16] in await run_command(
        "site", "status", "-d", directory
    )
    scores = json.loads(await run_command("site", "evaluate", "-d", directory, "--json"))
    assert [score["revision"] for score in scores] == [0, 1, 2]
    assert scores[2]["revision_hash"] == status["head_hash"]
    with pytest.raises(CoframeError, match="revisions 0 to 2"):
        await run_command("site", "evaluate", "3", "-d", directory)

    bytes_before, review = proxy.forwarded_bytes, tmp_path / "review"
    output = await run_command("site", "disclosure", "-d", directory, "--output-directory", review, "--json")
    sizes = {item["name"]: item["max_bytes"] for item in json.loads(output)["items"]}
    payload_size = (review / "payload.bin").stat().st_size
    assert 0 < payload_size <= sum(size for name, size in sizes.items() if name.startswith("payload"))
    assert all(0 < (review / f"answer-{i}.bin").stat().st_size <= sizes[f"audit answer {i}"] for i in range(3))
    assert bytes_before > 2 * payload_size
    assert proxy.forwarded_bytes - bytes_before < 20_000
    server.close()


async def test_join_refuses_two_cameras_and_status_prints_the_accepting_line(administrator, tmp_path, logs_path):
    (data := tmp_path / "logs").mkdir()
    for name in ("side", "wrist"):
        with h5py.File(shutil.copy(logs_path, data / f"{name}.hdf5"), "a") as file:
            for episode in file["data"].values():
                episode.move("obs/front_image", f"obs/{name}_image")
            file["data/demo_0/actions"][-2:] = 0  # As unwritten rows are.
    await run_command("pool", "enroll", "dock", "-c", tmp_path / "pool" / "admin", "--output-directory", tmp_path / "i")
    arguments = "site", "join", *(tmp_path / "i").iterdir(), "-d", (directory := tmp_path / "site"), "--data", data
    with pytest.raises(CoframeError, match="Set `camera` to one of them"):
        await run_command(*arguments)
    result = await asyncio.to_thread(CliRunner().invoke, ROOT_GROUP, [*map(str, arguments), "--camera", "side_image"])
    assert "Inputs: camera side_image; action actions" in result.stdout
    line = 'assume = ["zero_rows_are_recorded"]'
    for output in (result.stderr, await run_command("site", "status", "-d", directory)):
        assert line in output and "wrist.hdf5 has no camera named 'side_image'" in output
    (path := directory / "site.toml").write_text(path.read_text().replace("[logs]", f"[logs]\n{line}"))
    assert "logs.assume: [] ->" in await run_command("site", "apply", "-d", directory)
    assert line not in await run_command("site", "status", "-d", directory)
