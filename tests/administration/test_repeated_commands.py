"""A command that is interrupted at its request, and then repeated, has the effect of one run."""

import asyncio
import fcntl
import os
from collections.abc import Callable, Iterator

import pytest

from coframe.client.transport import PoolClient
from coframe.protocol.errors import CoframeError
from coframe.site.enrollment import join_pool
from coframe.site.invitations import load_invitation
from tests.support.blocking_pool import BlockingPool, start_pool
from tests.support.definitions import OPEN_GATES, WrongRootContributor, create_definition

SEND_REQUEST = PoolClient.request


@pytest.fixture
def pool(tmp_path) -> Iterator[BlockingPool]:
    with start_pool(tmp_path, create_definition(local_steps=20, quorum=1)) as pool:
        yield pool


def interrupt_command(pool: BlockingPool, *arguments: object, is_sent: bool = True) -> tuple:
    """Interrupt the command at its first write, and return the arguments of that request."""
    writes = []

    async def send_request(client, method, *rest, **options):
        if method == "GET" or rest[0] == "/v1/admin/config":  # An uploaded configuration has no effect by itself.
            return await SEND_REQUEST(client, method, *rest, **options)
        writes.append((method, *rest))
        if is_sent:
            await SEND_REQUEST(client, method, *rest, **options)
        raise InterruptedError

    with pytest.MonkeyPatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(PoolClient, "request", send_request)
        pool.run_command(*arguments)
    return writes[0]


def run_with_lost_reply(pool: BlockingPool, before_retry: Callable[[], object], *arguments: object) -> str:
    """Discard the reply to the command's first write of the settings, and retry that request as the transport does."""

    async def send_request(client, method, *rest, **options):
        if method == "PUT" and rest[0].startswith("/v1/admin/settings"):
            patch.undo()
            await SEND_REQUEST(client, method, *rest, **options)
            await asyncio.to_thread(before_retry)
        return await SEND_REQUEST(client, method, *rest, **options)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(PoolClient, "request", send_request)
        return pool.run_command(*arguments)


def test_invitation_is_valid_if_the_interrupted_request_arrives_during_the_rerun(pool, tmp_path, monkeypatch):
    arguments = "enroll", "a", "--output-directory", (output_directory := tmp_path / "invitations")
    late_request = interrupt_command(pool, *arguments, is_sent=False)

    async def send_late_request_first(client, method, *rest, **options):
        if method == "PUT":
            await SEND_REQUEST(client, *late_request)
        return await SEND_REQUEST(client, method, *rest, **options)

    with monkeypatch.context() as patch:
        patch.setattr(PoolClient, "request", send_late_request_first)
        pool.run_command(*arguments)
    [path] = output_directory.iterdir()
    pool.run_coroutine(join_pool(tmp_path / "a", load_invitation(path)))

    tokens = {load_invitation(path).token}
    for _ in range(2):  # Each reissue invalidates the invitation before it, although the seed remains.
        interrupt_command(pool, *arguments, "--reissue")
        tokens.add(load_invitation(path).token)
    assert len(tokens) == 3

    async def send_under_lock(client, method, *rest, **options):
        if method == "PUT":
            with pytest.raises(BlockingIOError):  # A concurrent run would wait here.
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return await SEND_REQUEST(client, method, *rest, **options)

    pool.fixture.callback(os.close, descriptor := os.open(output_directory, os.O_RDONLY))
    monkeypatch.setattr(PoolClient, "request", send_under_lock)
    pool.run_command(*arguments, "--reissue")


def test_repeated_abort_spares_the_next_round(pool):
    pool.add_member("a")
    pool.open_round()
    interrupt_command(pool, "abort")
    pool.open_round()
    with pytest.raises(CoframeError, match="run the command again to abort round 2"):
        pool.run_command("abort")
    interrupt_command(pool, "abort", is_sent=False)
    assert "Aborted round 2" in pool.run_command("abort")


def test_repeated_reinstatement_keeps_a_later_suspension(pool):
    def fetch_state() -> str:
        return next(item["state"] for item in pool.run_json_command("members") if item["name"] == "forger")

    pool.add_site("forger", WrongRootContributor(pool.create_source(1)))
    pool.run_round()
    interrupt_command(pool, "reinstate", "forger")
    pool.run_round()
    with pytest.raises(CoframeError, match="nothing was changed; run the command again"):
        pool.run_command("reinstate", "forger")
    assert fetch_state() == "suspended"
    interrupt_command(pool, "reinstate", "forger", is_sent=False)
    pool.run_command("reinstate", "forger")
    assert fetch_state() == "active"
    pool.run_round()
    pool.run_command("reinstate", "forger")
    assert fetch_state() == "active"


def test_repeated_revert_applies_to_one_round(pool):
    pool.run_command("configure", *OPEN_GATES)
    pool.add_site("a")
    pool.run_round()
    interrupt_command(pool, "revert", 0)
    pool.open_round()
    pool.run_command("revert", 0)
    assert pool.finish_round().revision.base_revision == 0
    assert pool.call_api(PoolClient.get_settings).revert_to is None

    interrupt_command(pool, "revert", 0)
    assert pool.run_round().revision.base_revision == 0
    with pytest.raises(CoframeError, match="has already reverted round 3"):
        pool.run_command("revert", 0)
    interrupt_command(pool, "revert", 0, is_sent=False)
    assert pool.call_api(PoolClient.get_settings).revert_to is None
    pool.run_command("revert", 0)
    assert pool.call_api(PoolClient.get_settings).revert_to == 0


def test_repeated_revert_to_the_head_keeps_the_next_revision(pool):
    pool.run_command("configure", *OPEN_GATES)
    pool.add_site("a")
    pool.run_round()
    interrupt_command(pool, "revert", 1)
    assert pool.run_round().revision.base_revision == 1
    with pytest.raises(CoframeError, match="has already reverted round 2"):
        pool.run_command("revert", 1)
    assert pool.call_api(PoolClient.get_settings).revert_to is None


def test_revert_whose_reply_is_lost_applies_to_one_round(pool):
    pool.run_command("configure", *OPEN_GATES)
    pool.add_site("a")
    pool.run_round()
    run_with_lost_reply(pool, pool.open_round, "revert", 0)
    assert pool.finish_round().revision.base_revision == 0
    assert pool.call_api(PoolClient.get_settings).revert_to is None

    run_with_lost_reply(pool, pool.run_round, "revert", 0)
    assert pool.call_api(PoolClient.get_settings).revert_to is None


@pytest.mark.parametrize(
    ("arguments", "later_arguments"),
    [
        (["revert", 0], ["revert", "--cancel"]),
        (["revert", "--cancel"], ["revert", 0]),
        (["pause"], ["resume"]),
        (["resume"], ["pause"]),
        (["configure", "--set=gates.clip_norm=3"], ["configure", "--set=gates.clip_norm=2"]),
    ],
)
def test_command_whose_reply_is_lost_does_not_undo_a_later_one(pool, arguments, later_arguments):
    expected = []

    def run_later_command() -> None:
        pool.run_command(*later_arguments)
        expected.append(pool.call_api(PoolClient.get_settings))

    run_with_lost_reply(pool, run_later_command, *arguments)
    assert [pool.call_api(PoolClient.get_settings)] == expected


def test_repetition_of_an_absolute_command_changes_nothing(pool):
    def fetch_state() -> tuple:
        settings = pool.call_api(PoolClient.get_settings)
        members = [
            (item.name, item.is_revoked, item.reinstated_round) for item in pool.call_api(PoolClient.list_members)
        ]
        return settings.config, settings.last_round, members

    pool.add_member("a")
    for arguments in (
        ["revoke", "a"],
        ["resume"],
        ["pause"],
        ["reinstate", "a"],
        ["configure", "--set=gates.clip_norm=3"],
    ):
        before = fetch_state()
        interrupt_command(pool, *arguments)
        expected = fetch_state()
        pool.run_command(*arguments)
        assert fetch_state() == expected != before
