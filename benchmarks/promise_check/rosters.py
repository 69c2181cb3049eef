"""The default quorum, checkpoints, and the revocations and suspensions that a restore must recover from them."""

import base64
import json
import re
import sys
from collections.abc import Iterator
from contextlib import suppress

from .access import format_blob_target
from .checks import FIRST_SUSPENSION_ROUND_COUNT
from .client import MemberClient
from .formats import Json, decrypt_checkpoint, read_data_keys
from .processes import LocalPool, print_step, wait_until
from .scenarios import check_command, check_key
from .stepped_pool import SITE_NAMES, SteppedPool

CHECKPOINT_FILE_NAME = ".coframe-checkpoint.json"
CHECKPOINT_TIMEOUT_S = 20  # Sites update it every 15 s.
*HONEST_SITES, REVOKED_SITE, FORGING_SITE = SITE_NAMES
FORGE_ANSWERS = """
from coframe.cli.main import main
from coframe.client.transport import PoolClient
send_answer = PoolClient.send_answer
PoolClient.send_answer = lambda self, number, index, answer: send_answer(self, number, index, bytes(answer)[::-1])
main()
"""


def check_roster(stepped: SteppedPool, expected_names: list[str], expected_quorum: int) -> Iterator[str]:
    record = stepped.get_report(stepped.count_ended_rounds())["record"]
    target = format_blob_target(record["roster"])
    actual = sorted(stepped.pool.create_administrator().get_json(target)["public_keys"]), record["quorum"]
    if actual != (expected := (expected_names, expected_quorum)):
        yield f"round {record['round_number']}: the roster and the quorum are {actual}, expected {expected}"


def read_checkpoint(pool: LocalPool, name: str) -> Json:
    encrypted: Json = json.loads((pool.directory / name / CHECKPOINT_FILE_NAME).read_bytes())
    return encrypted


def check_checkpoint(pool: LocalPool, name: str) -> Iterator[str]:
    """Only the pool's key decrypts the checkpoint of site ``name``, and none of the site's files names another site."""
    site, encrypted = MemberClient(pool.directory / name), read_checkpoint(pool, name)
    data_keys = read_data_keys(pool.pool_directory / "node-0")
    plaintexts = (decrypt_checkpoint(encrypted, key) for key in data_keys)
    if (plaintext := next(filter(None, plaintexts), None)) is None:
        yield f"the pool's key does not decrypt the checkpoint of {name}"
        return
    members, revisions = (json.loads(plaintext)[key] for key in ("members", "revisions"))
    private_size = len(plaintext) - len(',"revisions":' + json.dumps(revisions, separators=(",", ":")))
    if private_size % (512 * (len(members) + 16)):
        yield f"a checkpoint of {len(members)} members has {private_size} bytes without its revisions"
    if any(decrypt_checkpoint(encrypted, seed) for seed in (site.key_seed, site.pool, encrypted["tag"], "0" * 64)):
        yield f"{name} can decrypt its checkpoint"
    contents = [base64.b64decode(encrypted["ciphertext"])]
    for path in (pool.directory / f"{name}.log", *(pool.directory / name).rglob("*")):
        with suppress(FileNotFoundError, IsADirectoryError):
            contents.append(path.read_bytes())
    others = [member for member in members if member["role"] == "site" and member["name"] != name]
    if len(others) != len(SITE_NAMES) - 1:
        yield f"the checkpoint has {len(others)} other sites, expected {len(SITE_NAMES) - 1}"
    for text in (member[key] for member in others for key in ("name", "public_key")):
        if any(secret in content for content in contents for secret in (text.encode(), data_keys[-1].encode())):
            yield f"a file of {name} holds {text} or the pool's private key"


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
    tag = pool.create_administrator().get_json("/v1/checkpoint")["tag"]
    wait_until(lambda: read_checkpoint(pool, HONEST_SITES[0])["tag"] == tag, "the checkpoint", CHECKPOINT_TIMEOUT_S)
    yield from check_checkpoint(pool, HONEST_SITES[0])

    print_step("a restore without the administrator's checkpoint; the revoked and the suspended site have older ones")
    (pool.pool_directory / "admin" / CHECKPOINT_FILE_NAME).unlink()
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
