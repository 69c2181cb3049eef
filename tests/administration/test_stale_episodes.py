"""The sites' vote on real nodes: the status and `pool explain` name the stale episodes, and replay agrees."""

import dataclasses
import json

import pytest
from msgspec.structs import replace

from coframe.aggregation.result_check import OBJECTION_ADVICE, STALE_EPISODES_ADVICE
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import Q16_ONE
from coframe.site.contributor import Contributor
from tests.support.blocking_pool import start_pool
from tests.support.commands import invoke_command
from tests.support.definitions import create_definition, remove_gate_limits
from tests.support.submissions import expect_refusal


class ApprovingContributor(Contributor):
    vote = True

    def build_contribution(self, job):
        return dataclasses.replace(super().build_contribution(job), approves_base=self.vote)


def test_approved_revision_that_is_worse_on_the_withheld_episodes_is_kept_and_reported(tmp_path, fixed_secrets):
    definition = create_definition(local_steps=20, quorum=1)
    # The weight decay makes each result worse on the withheld episodes, by less than the limit.
    changes = {"weight_decay": Q16_ONE // 8, "regression_limit": Q16_ONE // 4, "max_halving_count": 0}
    gates = replace(remove_gate_limits(definition.config.gates), **changes)
    definition = dataclasses.replace(definition, config=replace(definition.config, gates=gates))
    with start_pool(tmp_path, definition) as pool:
        site_directory = pool.add_site("north", ApprovingContributor(pool.create_source(1)))
        first = pool.run_round()
        assert first.best_revision == 0 and STALE_EPISODES_ADVICE not in pool.run_json_command("status")["notices"]
        last = [pool.run_round() for _ in range(3)][-1]
        assert (last.metrics.stale_episodes, last.best_revision) == (definition.config.withheld.digest, 4)
        assert STALE_EPISODES_ADVICE in pool.run_json_command("status")["notices"]
        assert "vote overruled" in " ".join(pool.run_command("explain").split())
        for directory in (pool.admin_directory, site_directory):
            assert json.loads(invoke_command("replay", "--credentials", directory, "--json"))["head_revision"] == 4


@pytest.mark.parametrize("format_version", [5, 6])
def test_objection_is_reported_and_starts_a_revert(tmp_path, fixed_secrets, format_version):
    definition = create_definition(local_steps=20, quorum=1)
    gates = replace(remove_gate_limits(definition.config.gates), regression_limit=Q16_ONE)
    config = replace(definition.config, gates=gates, version=format_version)
    with start_pool(tmp_path, dataclasses.replace(definition, config=config)) as pool:
        site_directory = pool.add_site("north", contributor := ApprovingContributor(pool.create_source(1)))
        contributor.vote = "worse_than_lowest"
        if format_version == 5:  # A replay of 0.5.0 could not decode the report.
            pool.open_round()
            site = pool.sites["north"]
            submission = pool.run_coroutine(site.prepare_submission(pool.run_coroutine(site.wait_for_round())))
            with expect_refusal(Reason.MALFORMED_REQUEST, "expected a boolean in format version 5"):
                pool.run_coroutine(site.submit(submission))
            return
        assert pool.run_round().metrics.objection == "worse_than_lowest"
        assert OBJECTION_ADVICE in pool.run_json_command("status")["notices"]
        assert OBJECTION_ADVICE in pool.run_json_command("explain")["notes"]
        contributor.vote = "worse_than_best"
        assert [pool.run_round().record.base_revision for _ in range(2)] == [1, 0]
        for directory in (pool.admin_directory, site_directory):
            assert json.loads(invoke_command("replay", "--credentials", directory, "--json"))["head_revision"] == 3
