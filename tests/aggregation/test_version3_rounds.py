import asyncio
import dataclasses

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.aggregation import config as version3_config
from coframe.aggregation.assets import decode_assets, encode_withheld_episodes
from coframe.aggregation.interfaces import AppliedRevision, References
from coframe.aggregation.payload import build_payload, get_probe_embeddings
from coframe.aggregation.sketches import stack_sketches
from coframe.alignment import IDENTITY
from coframe.formats import get_round_format
from coframe.formats.loading import ContextLoader, create_round_context
from coframe.formats.version2 import VERSION_2_COMBINING
from coframe.formats.version3 import VERSION_3_COMBINING
from coframe.formats.version3.result_check import MAX_REVERT_COUNT
from coframe.model.data import Episodes, EpisodeSource
from coframe.model.layout import split_layers
from coframe.model.optimizer import get_step_sizes
from coframe.model.rounding import get_rounding_grid, round_cells
from coframe.model.trainer import train
from coframe.protocol.audit_policy import Version2AuditPolicy
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.config_files import ConfigError
from coframe.protocol.encoding import encode_message
from coframe.protocol.errors import IntegrityError, Reason, RefusalError
from coframe.protocol.gate_config import Q16_ONE, SKETCH_LENGTH, EffectLimit, GateHistory, GateMedians, IncreaseGate
from coframe.protocol.model_config import MODEL_PRESETS, ModelConfig, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.federation import Federation, TrainingSite
from coframe.simulation.genesis import (
    build_withheld_blob,
    create_open_config,
    create_pool_definition,
    get_cache_directory,
)
from coframe.simulation.warehouse import generate_episodes
from tests.administration.synthetic_reports import build_report

MODEL = ModelConfig(64, 16, 64)


@pytest.fixture(scope="module")
def definition():
    options = {"cache_directory": get_cache_directory(), "require_improvement": False, "format_version": 3}
    return create_pool_definition(MODEL, Recipe(32, delta_encoding="exact"), RoundPolicy(quorum=1), 1, **options)


@pytest.fixture(scope="module")
def context(definition):
    return Federation(definition, 1).open_round()


@pytest.fixture(scope="module")
def sites(context):
    return [TrainingSite(EpisodeSource(generate_episodes(context.assets.stem, seed, 128))) for seed in range(10)]


def gate_scaled_base(context, divisor, history=None, **gates):
    config = replace(context.config, recipe=Recipe(5000), gates=replace(context.config.gates, **gates))
    record = replace(context.record, history=history or GateHistory(typical_gain=0))
    changed = create_round_context(config, context.assets, record, context.secret, context.base_weights, None)
    payload = build_payload(config, context.assets, IDENTITY, context.base_weights, context.base_weights // divisor)
    return changed.evaluate_without_audit(payload).measurements


OPEN_GATES = {
    "clip_norm": 1 << 40,
    "one_step": IncreaseGate(),
    "five_step": IncreaseGate(),
    "shrinkage": IncreaseGate(),
}


def test_every_probe_of_a_large_model_is_recomputed(context, monkeypatch):
    monkeypatch.setattr(version3_config, "_LARGE_MODEL_WEIGHT_COUNT", 0)
    config, base = context.config, context.base_weights
    assets = version3_config.convert_assets(config.model, context.assets)
    large = create_round_context(config, assets, context.record, context.secret, base, None)
    payload = build_payload(config, assets, IDENTITY, base, base >> 12)
    assert len(payload) == large.rules.get_payload_size(config.model, config.recipe)
    assert large.evaluate_without_audit(payload).refusal is None
    embeddings = get_probe_embeddings(payload)
    assert len(embeddings) == len(assets.probes) == 128
    for row in embeddings:
        row[0] += 1
        assert large.evaluate_without_audit(payload).refusal.reason == Reason.PROBE_MISMATCH
        row[0] -= 1
    with pytest.raises(RefusalError, match="payload has"):
        large.evaluate_without_audit(build_payload(config, context.assets, IDENTITY, base, base >> 12))


def test_presets_have_their_probe_counts():
    assert [VERSION_3_COMBINING.get_probe_count(MODEL_PRESETS[name]) for name in ("small", "full")] == [512, 128]


def test_delta_that_multiplies_the_weight_decay_gets_almost_no_weight(context):
    measured = gate_scaled_base(context, -20, **OPEN_GATES)
    assert measured.contraction == pytest.approx(Q16_ONE / 20, rel=0.05) and measured.weight == 1


def test_majority_keeps_its_weight_beyond_a_calibrated_limit(context):
    gates = OPEN_GATES | {"growth": IncreaseGate(Q16_ONE // 100, Q16_ONE // 300)}
    alone = gate_scaled_base(context, 20, **gates)
    assert alone.weight == 1
    history = GateHistory(typical_gain=0, medians=GateMedians(growth=alone.growth))
    assert gate_scaled_base(context, 20, history, **gates).weight == 256


@pytest.mark.parametrize(("divisor", "expected"), [(1, 256), (2, 128), (4, 64)])
def test_weight_falls_as_the_effect_exceeds_the_limit(context, divisor, expected):
    gates = OPEN_GATES | {"growth": IncreaseGate()}
    effect = gate_scaled_base(context, 20, **gates).effect
    history = GateHistory(typical_gain=0, effect_limit=EffectLimit(-(-effect // divisor), 1))
    assert gate_scaled_base(context, 20, history, **gates).weight == pytest.approx(expected, abs=1)


def test_effect_is_the_second_order_term_and_its_sketch_ignores_unused_weights(context, sites):
    config, base = context.config, context.base_weights
    open_config = replace(config, recipe=Recipe(5000), gates=replace(config.gates, **OPEN_GATES))
    opened = create_round_context(open_config, context.assets, context.record, context.secret, base, None)
    deltas = [train(config.model, config.recipe, *site.prepare_training(context, b"")) - base for site in sites[:2]]
    padded = deltas[0].copy()
    # The output bias of the decoder cancels in every predicted change.
    split_layers(config.model, padded)[-1][-1] += np.random.default_rng(0).integers(-(1 << 22), 1 << 22, 64, np.int32)
    payloads = [
        build_payload(open_config, context.assets, IDENTITY, base, delta) for delta in (*deltas, padded, 2 * deltas[0])
    ]
    verdicts = [opened.evaluate_without_audit(payload) for payload in payloads]
    rows, effects = np.hsplit(stack_sketches([verdict.sketch for verdict in verdicts]), [SKETCH_LENGTH])
    cosines = effects @ effects[0] / 512**2
    assert rows[2] @ rows[0] / 1024**2 < 0.8 and cosines[1] < 0.8 and min(cosines[2:]) > 0.9
    assert verdicts[3].measurements.effect == pytest.approx(4 * verdicts[0].measurements.effect, rel=0.2)


def test_update_holds_half_of_the_previous_one(definition, sites):
    federation = Federation(definition, 1, 2, replace(definition.config.gates, **OPEN_GATES, max_halving_count=0))
    revisions = [federation.weights]
    for _ in range(5):
        federation.run_round(sites)
        revisions.append(federation.weights)
    context = federation.open_round()
    assert context.record.previous_update.round_number == 5
    step = context.compute_outer_step(10 * 256)._replace(decay_factor=0)
    context.compute_outer_step = lambda _: step
    (stripe,) = context.split_stripes(1)
    update, _ = context.combine_stripe(stripe, [], [])
    actual, previous = context.rules.apply_update(0 * revisions[0], update), np.float64(revisions[5] - revisions[4])
    assert actual @ previous / (previous @ previous) == pytest.approx(0.5, abs=0.06)


@pytest.mark.parametrize("damaged_input", ["base_weights", "previous_update"])
def test_context_detects_an_input_that_changed_in_memory(definition, context, damaged_input):
    weights = context.base_weights.copy()
    step = context.compute_outer_step(256)
    update = bytearray(context.rules.update_codec.encode_part(np.ones_like(weights), weights, step))
    record = replace(context.record, previous_update=describe_blob(BlobKind.REVISION, 1, update))
    checked = create_round_context(
        context.config, context.assets, record, context.secret, weights, weights, previous_update=update
    )
    checked.verify_inputs()
    (weights if damaged_input == "base_weights" else update)[-1] ^= 1
    with pytest.raises(IntegrityError, match="has hash"):
        checked.verify_inputs()


@pytest.mark.parametrize(
    ("site_count", "parent_revision", "momentum"), [(5, 9, 0), (20, 0, 0), (20, 2, 0.25), (8, 9, 0.5)]
)
def test_momentum_needs_enough_weight_and_revisions(context, site_count, parent_revision, momentum):
    record = replace(context.record, parent_revision=parent_revision)
    assert context.rules.compute_outer_step(context.config.gates, record, 256 * site_count).momentum == momentum * 2**24


def test_no_momentum_after_a_skip_revert_or_upgrade(context):
    revision, record = replace(build_report(4, {}).revision, version=3), replace(context.record, base_revision=4)
    select_update = VERSION_3_COMBINING.select_previous_update
    assert select_update(revision, record) == select_update(revision, replace(record, version=4)) == revision.update
    assert select_update(revision, replace(record, base_revision=2)) is UNSET
    for published in (None, replace(revision, version=2)):
        assert select_update(published, record) is UNSET
    assert VERSION_2_COMBINING.select_previous_update(replace(revision, version=2), replace(record, version=2)) is UNSET


def test_withheld_episodes_decide_the_result_and_no_verdict(definition, sites, context):
    validation = context.assets.validation
    negated = encode_withheld_episodes(Episodes(validation.frame_features, -validation.action_features))
    default, changed = (
        Federation(entry, 1, 2).run_round(sites[:3])
        for entry in (definition, dataclasses.replace(definition, withheld_bytes=negated))
    )
    assert changed.verdicts == default.verdicts
    assert changed.metrics.ratios.one_step > 2 * default.metrics.ratios.one_step
    with pytest.raises(IntegrityError):
        decode_assets(definition.withheld_bytes)


def test_noise_of_a_few_withheld_windows_is_no_regression(context):
    config, validation, base = context.config, context.assets.validation, context.base_weights
    first, second = (  # Two models of equal quality.
        train(config.model, Recipe(100), base, EpisodeSource(validation).sample_transitions(6400, seed))
        for seed in (b"first", b"second")
    )
    assets = dataclasses.replace(context.assets, stem=dataclasses.replace(context.assets.stem, frame_stride=4))

    def measure_regression(rules, best_weights, weights, index):
        episodes = validation.select(np.random.default_rng(index).choice(validation.episode_count, 16))
        # Four consecutive windows of a recording are nearly equal.
        repeated = Episodes(*(array.repeat(4, axis=0) for array in dataclasses.astuple(episodes)))
        references = References(best_weights, best_weights, assets.genesis_embeddings, repeated)
        check = rules.result_check_type(config, assets, context.record, b"", references)
        return check.validate_revision(AppliedRevision(weights, 0), 1, 1).metrics.regression

    version_2_count, version_3_count = (
        sum(measure_regression(rules, first, second, index) > 0 for index in range(30))
        for rules in (VERSION_2_COMBINING, VERSION_3_COMBINING)
    )
    assert version_2_count >= 8 and version_3_count <= 2
    assert measure_regression(VERSION_3_COMBINING, first, first // 2, 0) > config.gates.regression_limit


def test_context_for_verdicts_reads_nothing_that_a_site_may_not(definition, context):
    record = replace(context.record, previous_update=describe_blob(BlobKind.REVISION, 1, b"absent"))
    blobs = {
        record.config: encode_message(definition.config),
        definition.config.assets: definition.assets_bytes,
        record.base_weights: definition.genesis_weights.tobytes(),
    }

    async def read_blob(blob):
        return blobs[blob]

    loader = ContextLoader(read_blob, asyncio.to_thread)
    assert asyncio.run(loader.load_context(record, context.secret, is_for_verdicts=True)).record == record
    with pytest.raises(KeyError, match=definition.config.withheld.digest):
        asyncio.run(loader.load_context(record, context.secret))


@pytest.mark.parametrize("revert_count", [MAX_REVERT_COUNT - 1, MAX_REVERT_COUNT])
def test_regression_is_published_only_once_the_best_revision_is_released(definition, sites, revert_count):
    federation = Federation(definition, 1, 2, replace(definition.config.gates, weight_decay=Q16_ONE))
    federation.review = replace(federation.review, history=GateHistory(revert_count=revert_count))
    skip = federation.run_round(sites[:3]).skip
    if revert_count == MAX_REVERT_COUNT:
        assert skip is None and federation.open_round().record.best_revision == 1
    else:
        assert skip.message == "the result is worse than revision 0 by more than gates.regression_limit"


def test_unfit_withheld_episodes_are_refused(context):
    model, episodes = context.config.model, context.assets.validation.select(slice(32))
    frames, actions = episodes.frame_features, episodes.action_features
    for unfit, message in [
        (episodes.select(slice(3)), "3 windows"),
        (Episodes(frames[:, :3], actions[:, :2]), "of 2 transitions"),
        (Episodes(frames[..., :32], actions), r"\(32, 16\) features"),
        (Episodes(0 * frames, actions), "expected a moving robot"),
    ]:
        with pytest.raises(ConfigError, match=message):
            build_withheld_blob(model, unfit)


def test_each_version_refuses_the_settings_of_the_other(definition):
    config = definition.config
    with pytest.raises(ConfigError, match="recomputes every probe"):
        get_round_format(3).check_config(replace(config, gates=replace(config.gates, checked_probe_count=48)))
    with pytest.raises(ConfigError, match="momentum is absent"):
        get_round_format(3).check_config(replace(config, gates=replace(config.gates, momentum=UNSET)))
    with pytest.raises(ConfigError, match="format version 2 has no such setting"):
        get_round_format(2).check_config(replace(config, version=2, audit=Version2AuditPolicy()))


@pytest.mark.parametrize(("site_count", "format_version", "code_limit"), [(99, 3, 8), (100, 3, 5), (100, 2, 8)])
def test_large_pool_rounds_its_large_layers_more_coarsely(site_count, format_version, code_limit):
    config = create_open_config(MODEL_PRESETS["full"], Recipe(), b"", format_version, site_count)
    get_round_format(format_version).check_config(config)
    limits = get_rounding_grid(config.model, config.recipe).code_limits
    assert limits[1] == code_limit and limits[2] > 16


@pytest.mark.parametrize("site_count", [1, 100])
def test_default_rounding_does_not_shrink_a_delta(site_count):
    """Unlike rounding noise, a bias remains in the mean of any number of sites."""
    config = create_open_config(MODEL_PRESETS["full"], Recipe(), site_count=site_count)
    step_size_norm = np.linalg.norm(get_step_sizes(config.model, config.recipe)[1])
    # The encoder's honest deltas are nearly Gaussian, with an RMS of 2.2 such norms.
    exact = np.random.default_rng(1).normal(0, 2.2 * step_size_norm, 1 << 18).astype(np.int64)
    rounded = round_cells(config.model, config.recipe, np.ones_like(exact), exact)
    assert rounded @ exact / (exact @ exact) == pytest.approx(1, abs=0.01)
