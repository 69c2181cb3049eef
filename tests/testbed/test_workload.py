import random
import statistics
from pathlib import Path

import pytest

from coframe.protocol.config_files import ConfigError
from coframe.testbed.population import draw_population, partition_sites
from coframe.testbed.workload import (
    Behavior,
    Distribution,
    Group,
    RunSpec,
    Traffic,
    Workload,
    draw_quantity,
    load_workload,
)

ROOT_DIRECTORY = Path(__file__).parents[2]
RUN_TABLE = "[run]\nparticipant_count = 4\nround_count = 2\n"
REGION_TABLE = '[pool]\nregions = ["a", "a", "b"]\n'
LINK_TABLE = '[[link]]\nbetween = ["a", "b"]\n'
FAULT_TABLE = '[[fault]]\nround = 1\ntrigger = "time_s"\nvalue = 1\n'


@pytest.mark.parametrize(
    "path", sorted(ROOT_DIRECTORY.glob("benchmarks/workloads/**/*.toml")), ids=lambda path: path.name
)
def test_benchmark_workload_is_valid(path: Path) -> None:
    assert load_workload(path).run.participant_count > 0


@pytest.mark.parametrize("page", ["docs/simulation.md", "docs/formats/workload.md"])
def test_documented_workload_is_valid(tmp_path: Path, page: str) -> None:
    text = (ROOT_DIRECTORY / page).read_text().split("```toml")[1].split("```")[0]
    (tmp_path / "workload.toml").write_text(text)
    assert len(load_workload(tmp_path / "workload.toml").fault) == 1


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("[pool]\nquorum = 5", "quorum is 5, but participant_count is 4"),
        ("[pool]\nnode_count = 2", "node_count"),
        ("[pool]\nqourum = 2", "did you mean 'quorum'"),
        ("[pool]\ndeadline_s = nan", "deadline_s"),
        ("[pool]\nlocal_steps = 20000", "local_steps"),
        ("[traffic]\nsite_transition_count = 1e9", "site_transition_count is 1000000000, expected at most 1048576"),
        ('[traffic]\nsite_transition_count = { distribution = "pareto", min = 1e9 }', "expected at most 1048576"),
        ('[[group]]\nbehavior = "retry_storm"\ncount = 1\nstrength = 1e9', "expected at most 1000"),
        ('[[group]]\nbehavior = "honest"\ncount = 5', "the groups hold 5 sites"),
        ('[[group]]\nbehavior = "rotated"\ncount = 1', "rotated"),
        ('[[group]]\nbehavior = "copied_delta"\ncount = 4', "a site to copy from"),
        ("[traffic]\nuplink_mbit_s = 0", "uplink_mbit_s is 0"),
        ('[traffic]\narrival_s = { distribution = "uniform" }', "needs max"),
        ('[traffic]\narrival_s = { distribution = "uniform", min = 2, max = 1 }', "max is 1.0"),
        (FAULT_TABLE.replace("round = 1", "round = 3"), "round is 3, but round_count is 2"),
        (FAULT_TABLE + "target = 3", "target is 3, expected 0 to 2"),
        (FAULT_TABLE + 'target = "primary"', "target is 'primary'"),
        ('[pool]\nregions = ["a", "b"]', "regions has 2 names, expected one for each of 3 nodes"),
        (REGION_TABLE + '[[link]]\nbetween = ["a", "c"]', "expected two of: a, b"),
        (REGION_TABLE + '[[link]]\nbetween = ["a", "a"]', "expected two of: a, b"),
        (REGION_TABLE + LINK_TABLE + LINK_TABLE, "repeats the link between a and b"),
        (REGION_TABLE + FAULT_TABLE + 'target = "region:c"', "the regions are: a, b"),
        (REGION_TABLE + FAULT_TABLE + 'target = "region:a"\naction = "wipe_disk"', "to 2 nodes; expected a minority"),
        (REGION_TABLE + LINK_TABLE + "loss_percent = 1\n" + FAULT_TABLE + 'action = "partition"', "of a region"),
        (FAULT_TABLE + 'target = "all"\naction = "wipe_disk"', "expected a minority"),
        ('[[fault]]\nround = 1\ntrigger = "upload_fraction"\nvalue = 50', "expected a number from 0 to 1"),
        ('[[fault]]\nround = 1\ntrigger = "crash_point"\nvalue = "after_slot"', "did you mean 'after_slot_saved'"),
    ],
)
def test_invalid_workload_names_the_cause(text: str, expected: str, tmp_path: Path) -> None:
    path = tmp_path / "workload.toml"
    path.write_text(RUN_TABLE + text)
    with pytest.raises(ConfigError, match=expected):
        load_workload(path)


@pytest.mark.parametrize(
    "distribution",
    [
        Distribution(distribution="lognormal", median=100, min=10, max=1000),
        Distribution(distribution="pareto", median=100, max=1000),
        Distribution(distribution="uniform", min=50, max=150),
    ],
)
def test_distribution_has_its_median_and_bounds(distribution: Distribution) -> None:
    generator = random.Random(1)
    values = [draw_quantity(distribution, generator) for _ in range(4000)]
    assert statistics.median(values) == pytest.approx(100, rel=0.05)
    assert distribution.min <= min(values) < max(values) <= distribution.max


def test_unbounded_distribution_of_transitions_is_clamped() -> None:
    traffic = Traffic(site_transition_count=Distribution(distribution="pareto", min=512, alpha=0.1))
    sites = draw_population(Workload(run=RunSpec(participant_count=20), traffic=traffic))
    assert max(site.transition_count for site in sites) == 1 << 20


def test_groups_change_only_the_behavior_of_a_site() -> None:
    run = RunSpec(participant_count=10)
    control = draw_population(Workload(run=run))
    sites = draw_population(Workload(run=run, group=(Group(behavior=Behavior.ROTATED_FRAME, count=3),)))
    assert sum(site.behavior is Behavior.ROTATED_FRAME for site in sites) == 3
    assert [site.data_seed for site in sites] == [site.data_seed for site in control]


def test_partition_covers_each_site_once_and_keeps_copies_with_their_originals() -> None:
    groups = (Group(behavior=Behavior.COPIED_DELTA, count=4),)
    parts = partition_sites(draw_population(Workload(run=RunSpec(participant_count=11), group=groups)), 3)
    assert sorted(site.index for part in parts for site in part) == list(range(11))
    for part in parts:
        assert {site.original_index for site in part} - {None} <= {site.index for site in part}
