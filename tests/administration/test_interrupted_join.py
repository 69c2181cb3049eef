"""A join that ended after the pool had enrolled its key, and a recovery that awaits this member."""

import pytest

from coframe.client.transport import ClientOptions
from coframe.site import enrollment
from coframe.site.invitations import load_invitation
from tests.administration.test_key_rotation import KeyPool
from tests.support.waiting import wait_until


class InterruptionError(Exception):
    pass


@pytest.mark.parametrize(
    ("role", "step"),
    [("site", "store_log"), ("site", "_activate_next_credentials"), ("administrator", "write_claim")],
)
async def test_repeated_join_answers_a_recovery_that_awaits_its_member(tmp_path, monkeypatch, role, step):
    def interrupt_join(*_, **__) -> None:
        raise InterruptionError

    async def awaits_member() -> bool:
        return (await pool.run_json_command("status"))["recovery"]["pending_sites"] == ["a"]

    async with KeyPool(tmp_path / "pool", 1, starts_witness=False) as pool:
        await pool.start_nodes()
        options = "--role", role, "--output-directory", tmp_path / "invitations"
        (enrolled,) = await pool.run_json_command("enroll", "a", *options)
        invitation = load_invitation(tmp_path / enrolled["invitation"])
        with monkeypatch.context() as patch, pytest.raises(InterruptionError):
            patch.setattr(enrollment, step, interrupt_join)
            await enrollment.join_pool(tmp_path / "a", invitation)
        await pool.cluster.stop()
        await pool.start_nodes()
        await wait_until(awaits_member)
        member = await enrollment.join_pool(tmp_path / "a", invitation, ClientOptions(retry_timeout_s=10))
        assert member.public_key is not None
