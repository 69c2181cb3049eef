"""``pool init`` derives its default schedule from the model, and refuses one that cannot fit."""

import re

import pytest
from msgspec.structs import replace

from coframe.cli.pool.plan import PoolPlan, build_definition
from coframe.formats import get_round_format
from coframe.formats.budget import describe_shortening
from coframe.formats.schedule import SiteResources, check_schedule, derive_round_policy
from coframe.protocol.config_files import ConfigError
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.simulation.genesis import create_open_config


@pytest.mark.parametrize("preset", ["small", "full"])
@pytest.mark.parametrize("mbit_s", [3, 100])
def test_the_smaller_presets_keep_the_default_schedule(preset: str, mbit_s: float) -> None:
    config = create_open_config(MODEL_PRESETS[preset], Recipe())
    policy = derive_round_policy(config, SiteResources(mbit_s=mbit_s))
    assert policy == get_round_format(config.version).default_round_policy


def test_the_large_preset_gets_a_longer_audit_in_the_same_interval() -> None:
    config, timeouts_ms = create_open_config(MODEL_PRESETS["large"], Recipe()), []
    for site in (SiteResources(), SiteResources(mbit_s=3)):
        derived = replace(config, rounds=derive_round_policy(config, site))
        check_schedule(derived, site)
        assert (derived.rounds.interval_ms, describe_shortening(derived)) == (900_000, None)
        timeouts_ms.append(derived.rounds.challenge_timeout_ms)
    assert 60_000 < timeouts_ms[0] < timeouts_ms[1]


@pytest.mark.parametrize(
    ("plan", "part"),
    [
        (PoolPlan(preset="large", rounds={"interval_s": 120}), "deadline"),
        (PoolPlan(preset="large", rounds={"challenge_timeout_s": 5}), "challenge timeout"),
        (PoolPlan(preset="large", site_mbit_s=1), "deadline"),
        (PoolPlan(preset="large", recipe={"local_steps": 10_000}), "deadline"),
        (
            PoolPlan(preset="large", site_mbit_s=10_000, recipe={"local_steps": 4}, rounds={"interval_s": 20}),
            "publication",
        ),
        (PoolPlan(preset="full", site_core_count=1, rounds={"deadline_s": 30}), "deadline"),
    ],
)
def test_a_schedule_that_cannot_fit_is_refused_with_one_that_fits(plan: PoolPlan, part: str) -> None:
    with pytest.raises(ConfigError, match=f"the schedule leaves the {part} ") as caught:
        build_definition(plan, lambda *_: pytest.fail("the calibration has started"))
    suggested = {name: int(value) for name, value in re.findall(r"(\w+_s) = (\d+)", str(caught.value).split(";")[1])}
    config = replace(plan, rounds=suggested).apply_tables(create_open_config(MODEL_PRESETS[plan.preset], Recipe()))
    assert len(suggested) == 3
    check_schedule(config, SiteResources(plan.site_core_count, plan.site_mbit_s))
