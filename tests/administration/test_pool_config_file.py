import tomllib

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import UNSET
from msgspec.structs import replace

from coframe.protocol.audit_policy import Version1AuditPolicy
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.config_files import ConfigError
from coframe.protocol.encoding import MAX_INTEGER
from coframe.protocol.gate_config import GateConfig, IncreaseGate
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import PoolConfig, RoundPolicy
from coframe.protocol.pool_file import apply_changes, apply_sources, format_config, list_changes, list_ignored_keys
from coframe.simulation.genesis import create_open_config

CONFIG = PoolConfig(
    MODEL_PRESETS["small"],
    Recipe(),
    Version1AuditPolicy(),
    GateConfig(),
    RoundPolicy(3),
    describe_blob(BlobKind.RECORD, 0, b""),
)
LIMITS = st.integers(1, 1 << 40) | st.just(MAX_INTEGER)


@settings(derandomize=True, max_examples=100, deadline=None)
@given(LIMITS, LIMITS, st.integers(-(1 << 20), 1 << 20), st.integers(1, 10**7))
def test_printed_file_restores_the_configuration(residual: int, clip: int, increase: int, deadline_ms: int) -> None:
    gates = GateConfig(
        residual_limit=residual, clip_norm=clip, one_step=IncreaseGate(increase), shrinkage=IncreaseGate(limit=increase)
    )
    config = replace(CONFIG, gates=gates, rounds=RoundPolicy(7, deadline_ms=deadline_ms))
    assert apply_changes(CONFIG, tomllib.loads(format_config(config)), "file") == config


def test_values_are_in_seconds_and_real_units() -> None:
    changed = apply_changes(CONFIG, {"rounds": {"deadline_s": "1.5"}, "gates": {"residual_limit": 1}}, "file")
    assert (changed.rounds.deadline_ms, changed.gates.residual_limit) == (1500, 65536)
    assert list_changes(CONFIG, changed) == ["rounds.deadline_s from 780 to 1.5", "gates.residual_limit from inf to 1"]


@pytest.mark.parametrize(
    ("tables", "expected"),
    [
        ({"rounds": {"deadline": 5}}, r"unknown key 'rounds.deadline', did you mean 'deadline_s'\?"),
        ({"delta_access": "public"}, "'public'.*delta_access"),
        ({"format_version": 2}, "for format version 2, but the pool has version 1. Run `coframe pool upgrade`"),
        ({"gates": {"max_penalty": 0}}, "version 1 has no gates.max_penalty; run `coframe pool upgrade`"),
        ({"round": {}}, r"did you mean 'rounds'\?"),
        ({"quorum": 5}, r"in the table \[rounds\]"),
        ({"rounds": {"quorum": 0}}, "rounds.quorum = 0 is out of range: Expected `int` >= 1$"),
        ({"rounds": {"quorum": 10**400}}, "expected a finite number"),
        ({"rounds": {"deadline_s": 1e30}}, "expected a finite number"),
        ({"rounds": {"deadline_s": MAX_INTEGER // 1000}}, "at most 1000000000$"),
        ({"rounds": {"challenge_timeout_s": MAX_INTEGER // 1000}}, "at most 1000000000$"),
        ({"recipe": {"step_size": 1}}, "recipe.step_size = 1.0 is out of range: in units of 1/16777216, .* to 131072"),
        ({"rounds": {"quorum": 2.5}}, "Expected `int`.*rounds.quorum"),
        ({"rounds": {"deadline_s": "12 min"}}, "Expected `float`.*rounds.deadline_s"),
        ({"rounds": {"deadline_s": float("inf")}}, "expected a finite number"),
        ({"gates": {"residual_limit": float("nan")}}, "expected a finite number"),
        ({"recipe": {"local_steps": 10**6}}, "local_steps is 1000000"),
    ],
)
def test_invalid_change_names_the_cause(tables: dict[str, object], expected: str) -> None:
    with pytest.raises(ConfigError, match=expected):
        apply_changes(CONFIG, tables, "file")


@pytest.mark.parametrize(
    ("tables", "expected_percent"),
    [
        ([{"quorum_percent": 50}, {"quorum": 2}], 50),
        ([{"quorum": 2}, {"quorum_percent": 50}], 50),
        ([{"deadline_s": 5}, {"quorum": 2}], UNSET),
    ],
)
def test_given_quorum_percent_applies_in_any_order(tables: list[dict[str, int]], expected_percent: object) -> None:
    config = replace(create_open_config(CONFIG.model, Recipe()), rounds=RoundPolicy(3, quorum_percent=50))
    rounds = apply_sources(config, [({"rounds": table}, "--set") for table in tables]).rounds
    assert (rounds.quorum, rounds.quorum_percent) == (2, expected_percent)


def test_version_2_settings_round_trip() -> None:
    config = create_open_config(MODEL_PRESETS["small"], Recipe(delta_encoding="compact"), format_version=2)
    tables = {"delta_access": "open", "recipe": {"delta_encoding": "exact"}, "gates": {"no_gain_weight": 1}}
    changed = apply_changes(config, tables, "file")
    assert changed.has_open_deltas and not changed.recipe.has_compact_delta
    assert apply_changes(config, tomllib.loads(format_config(changed)), "file") == changed
    assert list_changes(config, changed)[0] == "delta_access from restricted to open"
    assert list_changes(CONFIG, changed) == ["format version from 1 to 2"]


@pytest.mark.parametrize("has_version_key", [True, False])
def test_file_from_before_an_upgrade_is_refused_with_a_remedy(has_version_key: bool) -> None:
    upgraded = create_open_config(MODEL_PRESETS["small"], Recipe(), format_version=3)
    old = create_open_config(MODEL_PRESETS["small"], Recipe(), format_version=2) if has_version_key else CONFIG
    saved = tomllib.loads(format_config(old))
    if not has_version_key:
        del saved["format_version"]
    with pytest.raises(ConfigError, match=f"for format version {old.version}, but the pool has version 3. Save"):
        apply_changes(upgraded, saved, "file")
    remainder = {key: value for key, value in saved.items() if key not in ("format_version", "gates", "audit")}
    assert apply_changes(upgraded, remainder, "file").rounds == old.rounds


def test_keys_that_the_format_version_ignores_are_neither_printed_nor_applied() -> None:
    config = create_open_config(MODEL_PRESETS["small"], Recipe())
    gates = {"coalition_variance": 0.5, "full_rate_revisions": 4, "max_coalition_penalty": 4}
    assert not gates.keys() & tomllib.loads(format_config(config))["gates"].keys()
    assert apply_changes(config, {"gates": gates}, "file") == config
    assert list_ignored_keys(config, {"gates": gates | {"max_penalty": 4}}) == [f"gates.{key}" for key in gates]
    assert apply_changes(CONFIG, {"gates": {"full_rate_revisions": 4}}, "file").gates.full_rate_revisions == 4
