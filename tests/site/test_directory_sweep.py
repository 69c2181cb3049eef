"""Each file of a site's directory is damaged in turn, and the daemon then runs until the end of the next round."""

import asyncio
import json
import random
import shutil
import subprocess
import sys

import pytest
from msgspec.structs import replace
from structlog.testing import capture_logs

from coframe.client import connection
from coframe.client.credentials import Credentials, load_credentials, save_credentials
from coframe.formats import get_round_format
from coframe.protocol.authorization import verify_authorization
from coframe.protocol.errors import CoframeError, IntegrityError, Reason, RefusalError
from coframe.protocol.signatures import SigningKey
from coframe.site.notices import NoticeKind, save_notice
from coframe.site.startup import run_site
from coframe.site.state import read_state
from tests.site.mock_pool import wait_until
from tests.site.test_agent import run_audited_round, start_agent
from tests.site.test_local_faults import interrupt_audit, stop_agent

# The site can neither download nor compute these files. It needs those of the first set to answer an audit.
AUDIT_FILE_NAMES = {"credentials.json"}
TRAINING_FILE_NAMES = {
    *AUDIT_FILE_NAMES,
    "site.toml",
    "state.json",
    "frame-anchor.json",
    ".coframe-held-out.safetensors",
}


def flip_bits(path, generator):
    content = bytearray(path.read_bytes() or b"\0")
    for index in generator.sample(range(len(content)), 1 + len(content) // 1000):
        # In these files, a lower bit can give another valid address, path or limit. The later tests cover those.
        content[index] ^= (
            0x80
            if path.name in (*AUDIT_FILE_NAMES, "credentials.next.json", "site.toml")
            else 1 << generator.randrange(8)
        )
    path.write_bytes(content)


DAMAGES = {
    "flip": flip_bits,
    "empty": lambda path, _: path.write_bytes(b""),
    "delete": lambda path, _: path.unlink(),
}


async def run_rounds(pool, directory, round_numbers):
    """Run a daemon until the last of ``round_numbers`` has ended. Return its log, and the error that stopped it."""

    async def run_daemon():
        try:
            await run_site(directory)
        except CoframeError as error:
            events.append({"event": str(error)})

    def has_logged(event):
        return agent.done() or any((item["event"], item.get("round")) == (event, len(pool.records)) for item in events)

    with capture_logs() as events:
        agent = asyncio.create_task(run_daemon())
        for number in round_numbers:
            if number > len(pool.records):
                pool.open_round()
            await wait_until(lambda: pool.is_audited(len(pool.records)) or has_logged("no delta was completed"))
            pool.end_round(is_published=pool.is_audited(number))
            await wait_until(lambda: has_logged("round ended"))
        await (agent if agent.done() else stop_agent(agent))
    return str(events)


@pytest.mark.parametrize("is_in_audit", [False, True])
@pytest.mark.parametrize("damage", DAMAGES)
async def test_site_recovers_from_damage_to_any_file_or_names_it(pool, nodes, site_directory, damage, is_in_audit):
    settings_path = site_directory / "site.toml"
    settings_path.write_text(f'fixed_frame = true\nexport_path = "model"\n{settings_path.read_text()}')
    await run_audited_round(pool, site_directory)
    await (interrupt_audit if is_in_audit else run_audited_round)(pool, site_directory)
    save_notice(site_directory, NoticeKind.LOGS, "The logs are unusable")
    shutil.copy(site_directory / "credentials.json", site_directory / "credentials.next.json")
    names = sorted(path.relative_to(site_directory) for path in site_directory.rglob("*") if path.is_file())
    assert {name.name for name in names} > TRAINING_FILE_NAMES
    round_numbers = (2, 3) if is_in_audit else (3,)
    parse_payload = get_round_format(pool.config.version).combining.parse_payload
    for index, name in enumerate(names):
        directory = shutil.copytree(site_directory, site_directory.with_name(f"damaged-{index}"))
        DAMAGES[damage](directory / name, random.Random(name.name))
        output = await run_rounds(pool, directory, round_numbers)
        for number in round_numbers:
            if pool.is_audited(number):
                payload = parse_payload(pool.config.model, pool.slots[number].payload, pool.config.recipe)
                pool.verify_audit(number, payload.frame)
            else:
                assert name.name in (AUDIT_FILE_NAMES if number == 2 else TRAINING_FILE_NAMES), output
                assert name.name in output
                assert 3 not in pool.slots, name  # A round without a commitment is no offense.
            assert len(pool.received_commitments[number]) <= 1, name
            del pool.results[number]
        assert not (directory / "evidence").exists(), name
        shutil.rmtree(directory, ignore_errors=True)
        del pool.records[2:], pool.revisions[round_numbers[0] :]
        if is_in_audit:
            del pool.slots[2].answers[1:]
        for by_round in (pool.slots, pool.received_commitments, *(node.uploads for node in nodes)):
            by_round.pop(3, None)


async def test_damaged_name_is_corrected_during_the_audit(pool, site_directory, credentials):
    await run_audited_round(pool, site_directory)
    await interrupt_audit(pool, site_directory)
    save_credentials(site_directory, Credentials(credentials.identity, "north-dnck", credentials.key))
    await run_rounds(pool, site_directory, (2, 3))
    assert load_credentials(site_directory).name == credentials.name
    pool.verify_audit(2)
    pool.verify_audit(3)


async def test_status_without_the_state_file_prints_only_json(pool, site_directory, credentials):
    await interrupt_audit(pool, site_directory)
    (site_directory / "state.json").unlink()
    command = [sys.executable, "-m", "coframe", "site", "status", "-d", site_directory, "--json"]
    result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, check=True)
    assert json.loads(result.stdout)["name"] == credentials.name
    assert "copy of a corrupt or missing file" in result.stderr


async def test_damaged_pool_key_is_not_attributed_to_the_state(pool, site_directory, credentials):
    await interrupt_audit(pool, site_directory)
    identity = replace(credentials.identity, pool_id=credentials.identity.pool_id[::-1])
    save_credentials(site_directory, Credentials(identity, credentials.name, credentials.key))
    with pytest.raises(IntegrityError, match=rf"credentials\.json is damaged.* signed by {pool.key.public_key}"):
        read_state(site_directory)


@pytest.mark.parametrize("field_name", ["private_key", "ca_certificate", "node_urls"])
async def test_daemon_names_credentials_that_reach_no_node(nodes, site_directory, credentials, monkeypatch, field_name):
    def refuse_other_keys(header, *arguments):
        if credentials.key.public_key not in header:
            raise RefusalError(Reason.UNAUTHENTICATED, "the key is unknown")
        return verify_authorization(header, *arguments)

    monkeypatch.setattr("tests.site.mock_node.verify_authorization", refuse_other_keys)
    monkeypatch.setattr(connection, "FIRST_WARNING_DELAY_S", 0)
    identity, key = credentials.identity, credentials.key
    if field_name == "private_key":
        key = SigningKey(b"r" + key.seed[1:])
    elif field_name == "ca_certificate":
        identity = replace(identity, ca_certificate="-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n")
    else:
        identity = replace(identity, node_urls=(nodes[0].url.replace("http:", "htup:"),))
    save_credentials(site_directory, Credentials(identity, credentials.name, key))
    with capture_logs() as events:
        agent = start_agent(site_directory)
        await wait_until(lambda: agent.done() or str(site_directory / "credentials.json") in str(events))
    assert not agent.done()
    await stop_agent(agent)


async def test_site_recovers_from_a_changed_digit_of_a_limit_and_names_its_file(pool, site_directory):
    await run_audited_round(pool, site_directory)
    await interrupt_audit(pool, site_directory)
    path = site_directory / ".coframe-inputs.json"
    assert '"min_local_steps":4' in path.read_text()
    path.write_text(path.read_text().replace('"min_local_steps":4', '"min_local_steps":5'))
    assert path.name in await run_rounds(pool, site_directory, (2,)) and pool.is_audited(2)
