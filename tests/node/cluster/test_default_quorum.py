"""The quorum of a pool that chose none follows its roster."""

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster
from coframe.cli.pool import plan
from coframe.cli.pool.storage_estimate import estimate_submission_size
from coframe.formats import get_round_format
from coframe.formats.upgrade import upgrade_round_policy
from coframe.protocol.config_files import ConfigError
from coframe.protocol.errors import Reason
from coframe.protocol.members import Member
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import PoolConfig, RoundPolicy
from coframe.protocol.pool_file import apply_changes, describe_config
from coframe.protocol.rounds import RoundReport
from coframe.protocol.signatures import SigningKey
from coframe.replay.verification import replay_pool
from coframe.simulation.genesis import create_open_config
from tests.support.definitions import build_untrained_definition
from tests.support.pool import PoolFixture

DEFAULT_POLICY = get_round_format(3).default_round_policy
CONFIG = replace(create_open_config(MODEL_PRESETS["small"], Recipe(), format_version=3), rounds=DEFAULT_POLICY)


@pytest.mark.parametrize(
    ("table", "expected"),
    [
        ({}, [3, 3, 4, 200]),
        ({"rounds": {"quorum": 3}}, [3, 3, 3, 3]),
        ({"rounds": {"quorum": 5, "quorum_percent": 50}}, [5, 5, 5, 200]),
    ],
)
def test_new_pool_needs_half_of_its_roster_unless_it_chose_a_quorum(monkeypatch, table, expected):
    def create_definition(model, recipe, rounds, *_, **__):
        config = create_open_config(model, recipe)
        return plan.replace_dataclass(build_untrained_definition(), config=replace(config, rounds=rounds))

    monkeypatch.setattr(plan, "create_pool_definition", create_definition)
    policy = plan.build_definition(plan.load_plan(None, table), print).config.rounds
    assert [policy.compute_quorum(roster_size) for roster_size in (3, 7, 8, 400)] == expected


def test_configured_quorum_replaces_the_default_and_a_printed_file_keeps_it():
    chosen = apply_changes(CONFIG, {"rounds": {"quorum": 2}}, "file")
    assert chosen.rounds == RoundPolicy(2)
    assert apply_changes(CONFIG, describe_config(CONFIG), "file") == CONFIG
    assert apply_changes(chosen, describe_config(CONFIG), "file") == CONFIG
    assert apply_changes(CONFIG, describe_config(chosen), "file") == chosen


def test_upgrade_replaces_only_the_default_quorum():
    old = create_open_config(MODEL_PRESETS["small"], Recipe(), format_version=2)
    assert upgrade_round_policy(replace(old, rounds=RoundPolicy(3))) == DEFAULT_POLICY
    assert upgrade_round_policy(replace(old, rounds=RoundPolicy(4))).quorum_percent is UNSET
    with pytest.raises(ConfigError, match="quorum_percent is set, but format version 2"):
        get_round_format(2).check_config(replace(old, rounds=DEFAULT_POLICY))


async def test_three_sites_stop_publishing_once_the_pool_has_grown(pool_path):
    async with PoolFixture(pool_path, 1, quorum=3) as pool, LocalCluster(pool_path):
        administrator = pool.administrator
        settings = await administrator.get_settings()
        config = await administrator.download_message(settings.config, PoolConfig)

        async def set_deadline(deadline_ms: int) -> None:
            rounds = replace(DEFAULT_POLICY, interval_ms=0, deadline_ms=deadline_ms, extension_ms=0)
            blob = await administrator.put_config(replace(config, rounds=rounds))
            await administrator.put_settings(replace(await administrator.get_settings(), config=blob))

        await set_deadline(300_000)
        await pool.enroll_sites("a", "b", "c")
        assert [entry.revision for entry in await pool.run_round(1)] == [1] * 3
        await administrator.put_members([Member(name, public_key=SigningKey.generate().public_key) for name in "defgh"])
        await set_deadline(2000)
        await pool.run_round(2)
        first, second = [
            await administrator.download_message(result.message.report, RoundReport)
            for result in await administrator.list_results()
        ]
        assert (second.record.quorum, second.skip.reason) == (4, Reason.BELOW_QUORUM)
        await replay_pool(administrator, 1)
    size = sum(blob.size for blob in first.submissions[0].list_blobs())
    assert estimate_submission_size(config) == pytest.approx(size, rel=0.35)
