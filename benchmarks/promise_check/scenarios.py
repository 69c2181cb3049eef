"""Procedures of the manual on three nodes, with real site programs."""

import json
from collections.abc import Iterator
from pathlib import Path

import h5py
import numpy as np

from coframe.simulation.warehouse import generate_raw_episodes

from .access import check_foreign_commitment, check_readers, list_reports
from .client import MemberClient
from .forgeries import check_site_replay
from .formats import Json, sign_message
from .processes import LocalPool, print_step, wait_until
from .record import list_accepted

ALL_NODES = range(3)
SITE_NAMES = ("north", "east", "west")
EPISODE_COUNT = 200


def write_logs(path: Path, seed: int) -> None:
    raw = generate_raw_episodes(seed, EPISODE_COUNT, 0)
    with h5py.File(path, "w") as file:
        for index, (frames, actions) in enumerate(zip(raw.frames, raw.actions, strict=True)):
            file[f"data/demo_{index}/obs/front_image"] = frames
            file[f"data/demo_{index}/actions"] = np.concatenate([actions, actions[-1:]], dtype=np.float32)


def join_member(pool: LocalPool, name: str, role: str) -> None:
    """A site gets synthetic logs."""
    options: tuple[object, ...] = ()
    if role == "site":
        write_logs(pool.directory / f"{name}.hdf5", 101 + len(list(pool.directory.glob("*.hdf5"))))
        options = "--data", f"{name}.hdf5", "--min-transition-count", 0
    pool.run_command("pool", "enroll", name, "--role", role)
    pool.run_command("site", "join", *pool.directory.glob(f"invitations/{name}-*.json"), "-d", name, *options)


def create_pool(pool: LocalPool) -> None:
    """Start a pool with an archive, three sites and an auditor. Round 1 is open afterwards."""
    (pool.directory / "archive" / "v1").mkdir(parents=True)
    (pool.directory / "pool.toml").write_text(f'[node.storage]\narchive_url = "{pool.directory / "archive"}"\n')
    options = "--config pool.toml --nodes 3 --quorum 2 --local-steps 100 --interval-s 0 --deadline-s 1500"
    pool.run_command("pool", "init", "pool", *options.split())
    pool.start_nodes(ALL_NODES)
    pool.run_command("pool", "pause")
    for name in ("auditor", *SITE_NAMES):
        join_member(pool, name, "auditor" if name == "auditor" else "site")
    pool.run_command("pool", "resume")


def start_sites(pool: LocalPool, *names: str) -> None:
    for name in names:
        pool.start_process(name, "site", "run", "-d", name, "--rounds", 1)


def run_round(pool: LocalPool) -> Iterator[str]:
    """All three sites take part in one round, which must publish with their three deltas."""
    start_sites(pool, *SITE_NAMES)
    wait_until(lambda: all(pool.processes[name].poll() is not None for name in SITE_NAMES), "the sites' exit")
    report = list_reports(pool.create_administrator())[-1]
    print_step(f"round {report['record']['round_number']}, version {report['version']}: skip {report['skip']}")
    exit_codes = [pool.processes.pop(name).returncode for name in SITE_NAMES]
    if any(exit_codes) or report["revision"] is None or len(list_accepted(report)) < len(SITE_NAMES):
        yield f"a site or the round failed: {[item['verdict']['refusal'] for item in report['submissions']]}"


def check_command(pool: LocalPool, command: str, succeeds: bool = True) -> Iterator[str]:
    exit_code, output = pool.run_command(*command.split(), check=False)
    if (exit_code == 0) != succeeds or "Traceback" in output:
        yield f"{command} exited with {exit_code}: {output}"


def check_key(client: MemberClient, expected_status: int) -> Iterator[str]:
    for index in ALL_NODES:
        if (status := client.send_request("/v1/head", index)[0]) != expected_status:
            yield f"node {index} replied {status} to a key of {client.name}, expected {expected_status}"


def check_recovery(pool: LocalPool, head: Json) -> Iterator[str]:
    """The restored pool must resume at ``head`` once its sites run, and without a discontinuity."""
    yield from check_command(pool, "pool reconcile --wait-s 120")
    administrator = pool.create_administrator()
    if (restored_head := administrator.get_json("/v1/head")["message"]) != head["message"]:
        yield f"the restored head is {restored_head}, expected {head['message']}"
    if discontinuities := administrator.get_json("/v1/discontinuities"):
        yield f"the restored pool has the discontinuities {discontinuities}"


def restore_pool(pool: LocalPool, backup_name: str) -> Iterator[str]:
    """Replace every node from the backup. The chain must continue from the head that the sites hold."""
    head = pool.create_administrator().get_json("/v1/head")
    pool.kill_nodes(ALL_NODES)
    pool.run_command("pool", "restore", backup_name, "pool", "--output-directory", "restored")
    pool.pool_directory = pool.directory / "restored"
    pool.start_nodes(ALL_NODES)
    pool.wait_until_ready(ALL_NODES)
    pool.run_command("pool", "rotate-node-key")
    pool.run_command("pool", "pause")
    start_sites(pool, *SITE_NAMES)
    yield from check_recovery(pool, head)
    pool.kill_processes(*SITE_NAMES)
    pool.run_command("pool", "resume")
    yield from run_round(pool)
    yield from check_command(pool, "replay -c restored/admin", succeeds=False)
    for member in ("restored/admin", "auditor", "east"):
        yield from check_command(pool, f"replay -c {member} --allow-lost-rounds")


def check_aborts(pool: LocalPool, attempt_count: int) -> Iterator[str]:
    """An open round that has its quorum publishes nothing if it is aborted."""
    administrator, names = pool.create_administrator(), ("north", "east")
    sites = [MemberClient(pool.directory / name) for name in names]

    def has_verdicts() -> bool:
        number = administrator.get_json("/v1/round")["record"]["message"]["round_number"]
        return all(site.get_json(f"/v1/rounds/{number}/submission")["verdict"] for site in sites)

    for _ in range(attempt_count):
        start_sites(pool, *names)
        wait_until(has_verdicts, "two verdicts")
        yield from check_command(pool, "pool abort")
        wait_until(lambda: all(pool.processes[name].poll() is not None for name in names), "the sites' exit")
        if (report := list_reports(administrator)[-1])["revision"] or len(report["submissions"]) != len(names):
            yield f"the aborted round {report['record']['round_number']} published a revision or lost a delta"


def check_members(pool: LocalPool, race_count: int = 10) -> Iterator[str]:
    """Access to deltas, key rotation, backup and restore, aborts and revocation."""
    create_pool(pool)
    for _ in range(2):
        yield from run_round(pool)
    pool.run_command("pool", "backup", "backup")
    pool.run_command("pool", "pause")
    yield from run_round(pool)
    for command in ("replay -c auditor", "replay -c north --cosignature auditor/cosignature.json", "pool explain"):
        yield from check_command(pool, command)
    auditor, north = MemberClient(pool.directory / "auditor"), MemberClient(pool.directory / "north")
    message = json.loads((pool.directory / "auditor/cosignature.json").read_bytes())["message"] | {
        "head_hash": "ab" * 32
    }
    signed = sign_message("Cosignature", message, auditor.key_seed)
    (pool.directory / "other-head.json").write_text(json.dumps(signed))
    yield from check_command(pool, "replay -c north --cosignature other-head.json", succeeds=False)
    yield from check_site_replay(pool, "north")
    yield from check_readers(north, pool.create_administrator())

    replaced_keys = north, auditor, pool.create_administrator()
    for client, command in zip(
        replaced_keys, ("site rotate-key -d north", "pool rotate-key -c auditor", "pool rotate-key"), strict=True
    ):
        pool.run_command(*command.split())
        yield from check_key(client, 401)
    yield from restore_pool(pool, "backup")
    for client in replaced_keys:
        yield from check_key(client, 401)
    north = MemberClient(pool.directory / "north")
    for name in SITE_NAMES:
        path = pool.directory / name / "site.toml"
        path.write_text(path.read_text().replace("# allow_open_deltas = false", "allow_open_deltas = true"))
        pool.run_command("site", "apply", "-d", name)
    for access in ("open", "restricted"):  # Rounds 5 and 6 are open at these times, so only round 6 has open deltas.
        pool.run_command("pool", "configure", "--set", f"delta_access={access}")
        yield from run_round(pool)
    yield from check_readers(north, pool.create_administrator(), open_rounds=(6,))
    yield from check_aborts(pool, race_count // 2)
    yield from check_command(pool, "replay -c auditor --allow-lost-rounds")
    yield from check_foreign_commitment(north, pool.create_administrator())

    for _ in range(race_count):
        old_key = MemberClient(pool.directory / "west")
        yield from check_key(old_key, 200)
        pool.start_process("rotation", "site", "rotate-key", "-d", "west")
        yield from check_command(pool, "pool revoke west")
        pool.processes.pop("rotation").wait()
        for client in (old_key, MemberClient(pool.directory / "west")):
            yield from check_key(client, 401)
        pool.run_command("pool", "reinstate", "west")
        yield from check_command(pool, "site rotate-key -d west")
