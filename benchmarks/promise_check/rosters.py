"""The default quorum, the pool log, and the revocations and suspensions that a restore must recover from it."""

import base64
import json
import re
import sys
import zlib
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from .access import format_blob_target
from .checks import FIRST_SUSPENSION_ROUND_COUNT
from .client import MemberClient
from .formats import Json, decrypt_log_entry, hash_message, read_data_keys
from .processes import LocalPool, print_step, wait_until
from .scenarios import check_command, check_key
from .stepped_pool import SITE_NAMES, SteppedPool

ADMINISTRATOR_LOG_FILE_NAME, SITE_LOG_FILE_NAME = ".coframe-log.json", ".coframe-site-log.json"
*HONEST_SITES, REVOKED_SITE, FORGING_SITE = SITE_NAMES
FORGE_ANSWERS = """
from coframe.cli.main import main
from coframe.client.transport import PoolClient
send_answer = PoolClient.send_answer
# Only the last answer: the site would refuse a challenge that follows an answer other than its own.
PoolClient.send_answer = lambda self, number, index, answer: send_answer(
    self, number, index, bytes(answer)[::-1] if index == 2 else answer
)
main()
"""


def check_roster(stepped: SteppedPool, expected_names: list[str], expected_quorum: int) -> Iterator[str]:
    record = stepped.get_report(stepped.count_ended_rounds())["record"]
    target = format_blob_target(record["roster"])
    actual = sorted(stepped.pool.create_administrator().get_json(target)["public_keys"]), record["quorum"]
    if actual != (expected := (expected_names, expected_quorum)):
        yield f"round {record['round_number']}: the roster and the quorum are {actual}, expected {expected}"


def read_log(path: Path) -> Json:
    log: Json = json.loads(path.read_bytes())["content"]
    return log


def check_log(pool: LocalPool, name: str) -> Iterator[str]:
    """The log of site ``name`` is a hash chain that only the nodes decrypt, and no file of it names another site."""
    site, log = MemberClient(pool.directory / name), read_log(pool.directory / name / SITE_LOG_FILE_NAME)
    entries, data_keys = log["entries"], read_data_keys(pool.pool_directory / "node-0")
    named_hashes = [*(entry["previous_hash"] for entry in entries[1:]), log["head"]["message"]["entry_hash"]]
    if [hash_message("LogEntry", entry) for entry in entries] != named_hashes or not entries[0]["is_snapshot"]:
        yield f"the log of {name} is no hash chain from a snapshot to its head"
    member_entry_sizes = set()
    for entry in entries:
        if any(decrypt_log_entry(entry, key) for key in (site.key_seed, site.pool, "0" * 64)):
            yield f"{name} can decrypt log entry {entry['index']}"
        if (plaintext := next(filter(None, (decrypt_log_entry(entry, key) for key in data_keys)), None)) is None:
            yield f"no data key decrypts log entry {entry['index']} of {name}"
        elif json.loads(zlib.decompressobj().decompress(plaintext))["event"] == "members_changed":
            member_entry_sizes.add(len(plaintext))
    if len(member_entry_sizes) != 1:
        yield f"enrollments, joins and a revocation have entries of {member_entry_sizes} bytes, expected one size"
    contents = [base64.b64decode(entry["ciphertext"]) for entry in entries]
    for path in (pool.directory / f"{name}.log", *(pool.directory / name).rglob("*")):
        with suppress(FileNotFoundError, IsADirectoryError):
            contents.append(path.read_bytes())
    members = pool.create_administrator().get_json("/v1/admin/members")
    others = [member for member in members if member["role"] == "site" and member["name"] != name]
    for text in (member[key] for member in others for key in ("name", "public_key")):
        if any(secret in content for content in contents for secret in (text.encode(), data_keys[-1].encode())):
            yield f"a file of {name} holds {text} or the pool's data key"


def accept_quorum(pool: LocalPool, name: str, quorum: int) -> None:
    """Follow the advice of a site that joined at a higher quorum."""
    path = pool.directory / name / "site.toml"
    text = re.sub(r"(?m)^min_quorum = \d+", f"min_quorum = {quorum}", path.read_text())
    path.write_text(re.sub(r"(?m)^version = \d+", "version = 3", text))
    pool.run_command("site", "apply", "-d", name)


def check_rosters(pool: LocalPool) -> Iterator[str]:
    stepped = SteppedPool(pool, quorum_setting="")
    yield from stepped.run_round()
    yield from check_command(pool, "pool configure --set rounds.deadline_s=30 --set rounds.extension_s=0")
    for stepped.expected_accepted_count, outcome in ((4, "published"), (3, "below_quorum")):
        pool.kill_processes(*SITE_NAMES[stepped.expected_accepted_count :])
        yield from stepped.run_round(outcome)
        yield from check_roster(stepped, SITE_NAMES, 4)
    yield from check_command(pool, "pool backup backup")

    print_step("after the backup: a new recipe, a failed audit and a revocation")
    yield from check_command(pool, "pool configure --set rounds.deadline_s=300 --set recipe.local_steps=120")
    pool.start_process(FORGING_SITE, "site", "run", "-d", FORGING_SITE, program=(sys.executable, "-c", FORGE_ANSWERS))
    stepped.start_sites()
    stepped.expected_accepted_count = len(SITE_NAMES) - 1
    yield from stepped.run_round()
    config = stepped.get_report(stepped.count_ended_rounds())["record"]["config"]
    pool.kill_processes(FORGING_SITE)
    accept_quorum(pool, FORGING_SITE, 3)  # Only the last site has joined at a quorum of 4.
    yield from check_command(pool, f"pool revoke {REVOKED_SITE}")
    administrator_path = pool.pool_directory / "admin" / ADMINISTRATOR_LOG_FILE_NAME
    index, site_path = (
        read_log(administrator_path)["head"]["message"]["index"],
        pool.directory / HONEST_SITES[0] / SITE_LOG_FILE_NAME,
    )
    wait_until(lambda: read_log(site_path)["head"]["message"]["index"] >= index, "the revocation's entry")
    yield from check_log(pool, HONEST_SITES[0])

    print_step("a restore without the administrator's log; the suspended site has an older one")
    administrator_path.unlink()
    pool.kill_processes(REVOKED_SITE)
    stepped.start_sites()
    yield from stepped.restore("backup")
    yield from check_key(MemberClient(pool.directory / REVOKED_SITE), 401)
    stepped.expected_accepted_count = len(HONEST_SITES)
    for index in range(FIRST_SUSPENSION_ROUND_COUNT):
        if index == 2:
            print_step("a second restore from the same backup")
            yield from stepped.restore("backup")
        yield from stepped.run_round()
        yield from check_roster(stepped, HONEST_SITES, 3)
        restored_config = stepped.get_report(stepped.count_ended_rounds())["record"]["config"]
        if restored_config["digest"] != config["digest"]:
            yield f"the restored configuration is {restored_config}, expected {config}"
    stepped.expected_accepted_count += 1
    yield from stepped.run_round()
    yield from check_roster(stepped, [*HONEST_SITES, FORGING_SITE], 3)
    yield from check_key(MemberClient(pool.directory / REVOKED_SITE), 401)
