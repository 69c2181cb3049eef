"""The files and options that describe a new pool."""

import json
import signal
import subprocess
import sys
from functools import partial
from pathlib import Path

import pytest
from click.testing import CliRunner

from coframe.admin import ports
from coframe.admin.pool_directory import build_node_settings
from coframe.cli.addresses import parse_hosts
from coframe.cli.pool.plan import build_definition, load_plan
from coframe.cli.pool.storage_estimate import estimate_storage
from coframe.cli.syntax.pool import POOL_GROUP
from coframe.node.settings import NodeOptions, build_address, read_settings, resolve_worker_counts, save_settings
from coframe.protocol.config_files import ConfigError
from coframe.protocol.encoding import encode_message
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.simulation.genesis import create_open_config, create_pool_definition, get_cache_directory
from coframe.storage.blobs import StorageOptions
from tests.support.definitions import build_untrained_definition

COMMAND = (sys.executable, "-m", "coframe")


def test_settings_survive_a_round_trip(tmp_path):
    storage = StorageOptions(archive_url='/mnt/"ärchive"\\', archive_options={"aws.endpoint": "http://127.0.0.1:1"})
    settings = build_node_settings(3, options=NodeOptions(listen_host="::", storage=storage))[1]
    save_settings(tmp_path, settings)
    assert read_settings(tmp_path) == settings


@pytest.mark.parametrize(
    ("hosts", "core_count", "expected"),
    [("aaa", 2, (1, 1)), ("aaa", 32, (3, 8)), ("abc", 3, (1, 3)), ("a", 96, (3, 8))],
)
def test_default_worker_counts_share_the_machine(hosts, core_count, expected):
    addresses = [build_address(host, 7400 + 10 * index) for index, host in enumerate(hosts)]
    settings = resolve_worker_counts(build_node_settings(len(hosts), addresses=addresses)[0], core_count)
    assert (settings.api_worker_count, settings.evaluator_thread_count) == expected


def test_loopback_ports_avoid_the_ephemeral_range(tmp_path, monkeypatch):
    (tmp_path / "range").write_text("16384\t32767\n")
    monkeypatch.setattr(ports, "EPHEMERAL_RANGE_PATH", tmp_path / "range")
    candidates = {port + offset for port in ports.list_first_ports() for offset in range(ports.PORTS_PER_NODE)}
    assert candidates
    assert candidates.isdisjoint(range(16384, 32768))


def test_options_override_the_file_and_paths_are_relative_to_it(tmp_path):
    path = tmp_path / "pool.toml"
    text = '\ufeffhosts = [" A.example ", "[::1]:9000", "10.0.0.3"]\npublic_logs = "logs"\n'
    text += "[rounds]\nquorum = 5\ndeadline_s = 9\n"
    path.write_text(text, newline="\r\n")
    plan = load_plan(path, {"tls": False, "seed": None, "rounds": {"quorum": 7, "deadline_s": None}})
    assert (plan.tls, plan.rounds, plan.public_logs) == (False, {"quorum": 7, "deadline_s": 9}, tmp_path / "logs")
    hosts = [(address.host, address.api_port) for address in parse_hosts(plan.hosts)]
    assert hosts == [("a.example", 7400), ("::1", 9000), ("10.0.0.3", 7400)]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("node_cuont = 3", "did you mean 'node_count'"),
        ("node_count = 4", r"4 nodes, expected one of \(1, 3, 5, 7\)"),
        ('node_count = 3\nhosts = ["a"]', "node_count is 3, but there are 1 hosts"),
        ('hosts = ["https://a"]', "invalid host 'https://a'"),
        ('hosts = ["a:65535"]', "invalid host"),
        ('hosts = ["a", "b", "a:7404"]', "overlap"),
        ('preset = "ful"', "did you mean 'full'"),
        ("[rounds]\nqourum = 3", "did you mean 'quorum'"),
        ("[rounds]\nquorum = 0", "out of range"),
        ('[logs]\ncamera = "front"', "public_logs is not"),
        ("[node.etcd]\nelection_timeout_ms = 100", "at least 5 times"),
    ],
)
def test_an_invalid_file_names_the_cause(tmp_path, text, message):
    (tmp_path / "pool.toml").write_text(text)
    with pytest.raises(ConfigError, match=message):
        plan = load_plan(tmp_path / "pool.toml", {})
        parse_hosts(plan.hosts)
        build_definition(plan, lambda *_: pytest.fail("the slow part has started"))


def test_the_estimate_follows_the_redundancy_and_the_capacity(tmp_path):
    config = build_untrained_definition().config

    def estimate_for_nodes(node_count: int, redundancy: str):
        table = {"storage": {"capacity_bytes": 10**12, "reserved_bytes": 0, "redundancy": redundancy}}
        return estimate_storage(
            load_plan(None, {"node_count": node_count, "site_count": 400, "node": table}), config, tmp_path
        )

    single = estimate_for_nodes(1, "coded")
    assert single.round_count == 10**12 // single.node_bytes_per_round
    assert 400 * len(encode_message({"site-0000": "0" * 64})) < single.node_bytes_per_archived_round < 100_000
    assert estimate_for_nodes(5, "coded").node_bytes_per_round == pytest.approx(single.node_bytes_per_round / 3, 0.01)
    assert estimate_for_nodes(5, "full_copies").node_bytes_per_round == pytest.approx(
        single.node_bytes_per_round * 0.6, 0.01
    )


def test_the_commands_create_start_back_up_and_restore_a_pool(pool_path, monkeypatch):
    def run_command(*arguments) -> str:
        result = CliRunner().invoke(POOL_GROUP, list(map(str, arguments)), catch_exceptions=False)
        assert result.exit_code == 0, result.output
        return result.stdout

    def run_with_cluster(directory, *arguments) -> dict:
        with subprocess.Popen([*COMMAND, "cluster", "up", directory], stdout=subprocess.PIPE, text=True) as cluster:
            try:
                assert any("ready" in line for line in cluster.stdout)
                output = run_command(*arguments, "--credentials", directory / "admin", "--json")
            finally:
                cluster.send_signal(signal.SIGINT)
        assert cluster.returncode == 0
        return json.loads(output)

    backup, restored = pool_path.parent / "backup", pool_path.parent / "restored"
    cached_definition = partial(create_pool_definition, cache_directory=get_cache_directory())
    monkeypatch.setattr("coframe.cli.pool.plan.create_pool_definition", cached_definition)
    summary = json.loads(run_command("init", pool_path, "--quorum", "2", "--json"))
    assert summary["node_urls"][0].startswith("https://127.0.0.1:")
    assert run_with_cluster(pool_path, "backup", backup)["head_revision"] == 0
    run_command("restore", backup, pool_path, "--output-directory", restored)
    assert run_with_cluster(restored, "reconcile")["pending_sites"] == []


def test_the_example_configuration_is_valid():
    plan = load_plan(Path(__file__).parents[3] / "deploy" / "pool.toml", {})
    rounds = plan.apply_tables(create_open_config(MODEL_PRESETS[plan.preset], Recipe())).rounds
    assert (plan.get_node_count(), rounds.quorum, rounds.compute_quorum(400)) == (3, 100, 200)
