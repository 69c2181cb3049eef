"""Procedures of the manual on three nodes, with real site programs and real logs."""

import json
import shutil
import sys
from collections.abc import Iterator
from pathlib import Path

from .access import check_foreign_commitment, check_readers, list_reports
from .client import MemberClient
from .forgeries import check_site_replay
from .formats import Json, sign_message
from .processes import NEW_PROGRAM, LocalPool, Program, print_step, wait_until
from .record import list_accepted, list_accepted_hashes

ALL_NODES = range(3)
PUBLIC_EPISODES = "28,29"  # Of the data set in docs/site.md.
SITE_EPISODES = {"north": 31, "east": 59, "west": 82}
KILL_AFTER_CALL = """
import os, sys
from coframe.cli.main import main
from coframe.client.transport import PoolClient
name, _, argument_text = sys.argv.pop(1).partition(" ")
method = getattr(PoolClient, name)
async def call_and_kill(*arguments, **options):
    result = await method(*arguments, **options)
    return os.kill(os.getpid(), 9) if argument_text in str(arguments) else result
setattr(PoolClient, name, call_and_kill)
main()
"""


def create_pool(pool: LocalPool, logs: Path, program: Program) -> None:
    """Start a pool with an archive, three sites and an auditor. Round 1 is open afterwards."""
    (pool.directory / "archive" / "v1").mkdir(parents=True)
    (pool.directory / "pool.toml").write_text(f'[node.storage]\narchive_url = "{pool.directory / "archive"}"\n')
    options = "--config pool.toml --nodes 3 --quorum 2 --local-steps 100 --interval-s 0 --deadline-s 1500"
    log_options = "--public-logs", logs, "--episodes", PUBLIC_EPISODES
    pool.run_command("pool", "init", "pool", *options.split(), *log_options, program=program)
    pool.node_programs = dict.fromkeys(ALL_NODES, program)
    pool.start_nodes(ALL_NODES)
    pool.wait_until_ready(ALL_NODES)
    pool.run_command("pool", "pause", program=program)
    for name in ("auditor", *SITE_EPISODES):
        role = "auditor" if name == "auditor" else "site"
        pool.run_command("pool", "enroll", name, "--role", role, program=program)
        (invitation,) = pool.directory.glob(f"invitations/{name}-*.json")
        data_options = ("--data", logs, "--episodes", SITE_EPISODES[name]) if role == "site" else ()
        pool.run_command("site", "join", invitation, "-d", name, *data_options, program=program)
    pool.run_command("pool", "resume", program=program)


def start_sites(pool: LocalPool, *names: str, program: Program = NEW_PROGRAM) -> None:
    for name in names:
        path, setting = pool.directory / name / "site.toml", "\nmin_transition_count = 0\n"
        if program == NEW_PROGRAM and setting not in (text := path.read_text()):  # Older releases refuse the key.
            path.write_text(text.replace("[disclosure]\n", f"[disclosure]{setting}"))
            pool.run_command("site", "apply", "-d", name)
        pool.start_process(name, "site", "run", "-d", name, "--rounds", 1, program=program)


def run_round(pool: LocalPool, program: Program = NEW_PROGRAM) -> Iterator[str]:
    """All three sites take part in one round, which must publish with their three deltas."""
    start_sites(pool, *SITE_EPISODES, program=program)
    wait_until(lambda: all(pool.processes[name].poll() is not None for name in SITE_EPISODES), "the sites' exit")
    report = list_reports(pool.create_administrator())[-1]
    print_step(f"round {report['record']['round_number']}, version {report['version']}: skip {report['skip']}")
    exit_codes = [pool.processes.pop(name).returncode for name in SITE_EPISODES]
    if any(exit_codes) or report["revision"] is None or len(list_accepted(report)) < len(SITE_EPISODES):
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


def restore_pool(pool: LocalPool, backup_name: str, is_signed: bool = True) -> Iterator[str]:
    """Replace every node from the backup. The chain must continue from the head that the sites hold."""
    head = pool.create_administrator().get_json("/v1/head")
    pool.kill_nodes(ALL_NODES)
    command = f"pool restore {backup_name} pool --output-directory restored"
    if not is_signed:
        yield from check_command(pool, command, succeeds=False)
        command += " --allow-unsigned"
    pool.run_command(*command.split())
    pool.pool_directory = pool.directory / "restored"
    pool.start_nodes(ALL_NODES)
    pool.wait_until_ready(ALL_NODES)
    pool.run_command("pool", "rotate-node-key")
    pool.run_command("pool", "pause")
    start_sites(pool, *SITE_EPISODES)
    yield from check_recovery(pool, head)
    pool.kill_processes(*SITE_EPISODES)
    if not is_signed:  # Such a backup has no log, so nothing shows whether the auditor was revoked after it.
        yield from check_key(MemberClient(pool.directory / "auditor"), 401)
        yield from check_command(pool, "pool reinstate auditor")
        yield from check_command(pool, "pool upgrade --force")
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


def check_upgrade(pool: LocalPool, logs: Path, old_program: Program) -> Iterator[str]:
    create_pool(pool, logs, old_program)
    for _ in range(3):
        yield from run_round(pool, old_program)
    for command in ("pool backup backup", "pool export bundle"):
        pool.run_command(*command.split(), program=old_program)
    wait_until(lambda: any(pool.directory.glob("archive/v1/1/submission/*")), "the archive")
    yield from check_command(pool, "replay bundle")
    shutil.copytree(pool.directory / "west", pool.directory / "old-site")

    def get_receipt(name: str) -> Json:
        receipt: Json = MemberClient(pool.directory / name).get_json("/v1/rounds/4/submission")["receipt"]
        return receipt

    start_sites(pool, "north", "east", program=old_program)
    wait_until(lambda: get_receipt("north") and get_receipt("east"), "two receipts")
    receipts = {name: get_receipt(name) for name in ("north", "east")}
    for index in ALL_NODES:
        print_step(f"restarting node {index} with the new program")
        pool.node_programs[index] = NEW_PROGRAM
        pool.kill_nodes([index])
        pool.start_nodes([index])
        pool.wait_until_ready(ALL_NODES)
    yield from check_command(pool, "pool upgrade", succeeds=False)  # The sites still run the old release.
    converts_model = list_reports(pool.create_administrator())[0]["version"] == 1
    for method in ("download_blob", *["put_assets"] * converts_model, "put_config", "request settings?previous"):
        program = sys.executable, "-c", KILL_AFTER_CALL, method
        exit_code, output = pool.run_command("pool", "upgrade", "--force", program=program, check=False)
        print_step(f"pool upgrade was killed after {method}")
        if exit_code != -9:
            yield f"pool upgrade exited with {exit_code} before {method}: {output}"
    yield from check_command(pool, "pool upgrade --force")
    if converts_model:  # Only the old program trains version 1. It then waits for a report that it may not read.
        start_sites(pool, "west", program=old_program)
        wait_until(lambda: len(list_reports(pool.create_administrator())) == 4, "the end of round 4")
    pool.kill_processes(*SITE_EPISODES)
    yield from run_round(pool)
    accepted_hashes = list_accepted_hashes(list_reports(pool.create_administrator())[3])
    for name, receipt in receipts.items():
        if get_receipt(name) != receipt or receipt["message"]["commitment_hash"] not in accepted_hashes:
            yield f"the upgrade lost the delta of {name}"

    start_sites(pool, "old-site", program=old_program)
    log_path = pool.directory / "old-site.log"
    wait_until(lambda: "error" in log_path.read_text() or "warning" in log_path.read_text(), "the old site's error")
    pool.kill_processes("old-site")
    if "upgrade Coframe" not in log_path.read_text():
        yield f"the old site program was not told to upgrade: {log_path.read_text()}"
    for _ in range(2):
        yield from run_round(pool)
    for command in ("pool export new-bundle", "replay new-bundle", "replay -c auditor", "replay -c north"):
        yield from check_command(pool, command)
    for command in ("pool status", "pool explain 1", "pool explain 5 --recompute", "site evaluate -d north 0 4 6"):
        yield from check_command(pool, command)
    shutil.copytree(pool.directory / "backup", pool.directory / "continued-backup")
    yield from check_command(pool, "pool backup continued-backup")
    yield from check_readers(MemberClient(pool.directory / "north"), pool.create_administrator())
    yield from restore_pool(pool, "backup", is_signed=False)


def check_members(pool: LocalPool, logs: Path, race_count: int = 10) -> Iterator[str]:
    """Access to deltas, key rotation, backup and restore, aborts and revocation."""
    create_pool(pool, logs, NEW_PROGRAM)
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
    for name in SITE_EPISODES:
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
