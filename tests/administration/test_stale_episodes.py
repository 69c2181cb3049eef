"""The sites' vote on real nodes: the status and `pool explain` name the stale episodes, and replay agrees."""

import dataclasses
import json

from msgspec.structs import replace

from coframe.aggregation.result_check import STALE_EPISODES_ADVICE
from coframe.protocol.gate_config import Q16_ONE
from coframe.site.contributor import Contributor
from tests.support.blocking_pool import start_pool
from tests.support.commands import invoke_command
from tests.support.definitions import create_definition, remove_gate_limits


class ApprovingContributor(Contributor):
    def build_contribution(self, job):
        return dataclasses.replace(super().build_contribution(job), approves_base=True)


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
