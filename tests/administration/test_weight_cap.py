"""The cap on a sealed round's weights, on three nodes and in replay."""

import asyncio
import dataclasses
from pathlib import Path

import pytest
from msgspec.structs import replace

from coframe.aggregation.weight_cap import compute_weight_cap
from coframe.protocol.encoding import hash_message
from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE, IncreaseGate
from coframe.replay.contributions import list_contributions
from coframe.replay.verification import replay_bundle
from coframe.site.contributor import Contributor
from coframe.testbed.gate_attacks import PoisonedSource
from tests.administration.synthetic_reports import build_report, build_verdict
from tests.support.blocking_pool import start_pool
from tests.support.definitions import create_definition, remove_gate_limits

pytestmark = pytest.mark.usefixtures("fixed_secrets")


def test_round_with_a_damped_delta_publishes_capped_weights_and_replays(tmp_path: Path) -> None:
    definition = create_definition(local_steps=500, quorum=3)
    gate = IncreaseGate(Q16_ONE // 100, Q16_ONE // 200)
    gates = replace(remove_gate_limits(definition.config.gates), one_step=gate)
    definition = dataclasses.replace(definition, config=replace(definition.config, gates=gates))
    with start_pool(tmp_path, definition, 3) as pool:
        pool.add_site("first")
        pool.add_site("second")
        pool.add_site("damped", Contributor(PoisonedSource(pool.create_source(7))))
        report = pool.run_round()
        pool.run_command("export", tmp_path / "bundle")
        explanations = [pool.run_json_command("explain", *options) for options in ((), ("--recompute",))]
    weights = [entry.verdict.measurements.weight for entry in report.submissions if entry.verdict.measurements]
    cap = compute_weight_cap(weights, 3)
    assert 2 * cap < max(weights)
    assert report.revision is not None and report.metrics is not None
    assert report.metrics.total_weight == sum(min(weight, cap) for weight in weights)
    for explanation in explanations:
        printed_weights = [item["weight"] * FULL_WEIGHT for item in explanation["contributions"]]
        assert sorted(printed_weights) == sorted(min(weight, cap) for weight in weights)
    for thread_count in (1, 2):
        summary = asyncio.run(replay_bundle(tmp_path / "bundle", thread_count=thread_count))
        assert summary.head_hash == hash_message(report.revision)


@pytest.mark.parametrize(("version", "is_combined", "cap"), [(4, True, 2), (4, False, 256), (3, True, 256)])
def test_contributions_have_the_weights_of_the_average(version: int, is_combined: bool, cap: int) -> None:
    weights = {"full": FULL_WEIGHT, "damped": 32, "smallest": 2}
    report = build_report(1, {site: build_verdict(0, weight) for site, weight in weights.items()})
    record = replace(report.record, version=version, quorum=3)
    report = replace(report, record=record, metrics=report.metrics if is_combined else None)
    items = {item.site: item for item in list_contributions(report)}
    for site, weight in weights.items():
        assert items[site].weight * FULL_WEIGHT == min(weight, cap)
        assert ("cap" in (items[site].message or "")) == (weight > cap)
    assert [items[site].outcome for site in weights] == ["accepted", "damped", "damped"]  # The cap is no site's fault.
