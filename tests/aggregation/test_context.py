from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from coframe.aggregation.assets import decode_assets, encode_assets
from coframe.aggregation.context import DecodingCache
from coframe.aggregation.gates import compute_weight
from coframe.aggregation.payload import build_payload, get_delta_offset, get_probe_embeddings, parse_payload
from coframe.alignment import IDENTITY, fold_rotation, generate_frame
from coframe.formats.loading import create_round_context
from coframe.model.layout import split_layers
from coframe.node.rounds.confirmation import VerdictConfirmer
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.errors import IntegrityError, Reason
from coframe.protocol.gate_config import FULL_WEIGHT, GateConfig, IncreaseGate, RoundMetrics
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.rounds import Verdict
from coframe.simulation.federation import SiteResult, TrainingSite
from coframe.testbed.gate_attacks import PoisonedSource, forge_probes, generate_sheared_frame
from tests.aggregation.sites import create_audited_site
from tests.aggregation.test_confirmed_verdicts import build_slot

DELTA_OFFSET = get_delta_offset(MODEL_PRESETS["small"], 512)


@pytest.fixture(scope="module")
def submissions(context, sources):
    frames = [IDENTITY, IDENTITY, generate_frame(b"a"), generate_frame(b"b")]
    return [
        create_audited_site(sources[i], frame).prepare_submission(context, bytes([i])) for i, frame in enumerate(frames)
    ]


@pytest.fixture(scope="module")
def accepted(context, submissions):
    return [SiteResult(context.evaluate_submission(*submission, None)) for submission in submissions]


def replace_gates(context, **changes):
    config = replace(context.config, gates=replace(context.config.gates, **changes))
    return create_round_context(config, context.assets, context.record, context.secret, *[context.base_weights] * 2)


def combine_sums(context, partial_sums, accepted, stripe_count=1):
    parts = [
        context.combine_stripe(stripe, [partial_sum.export_stripe(stripe) for partial_sum in partial_sums], accepted)
        for stripe in context.split_stripes(stripe_count)
    ]
    update = b"".join(part for part, _ in parts)
    return update, context.finish_revision(update, [checksum for _, checksum in parts], accepted)


def sum_submissions(context, submissions):
    partial_sum = context.create_partial_sum()
    for submission in submissions:
        context.evaluate_submission(*submission, partial_sum)
    return partial_sum


def test_honest_and_rotated_sites_are_accepted(accepted):
    assert [result.verdict.refusal for result in accepted] == [None] * 4
    degrees = [result.verdict.measurements.rotation_degrees for result in accepted]
    assert max(degrees[:2]) < 45 and min(degrees[2:]) > 80
    assert max(len(encode_message(result.verdict.measurements)) for result in accepted) < 300


def test_threads_do_not_change_a_verdict(context, submissions, accepted, monkeypatch):
    monkeypatch.setattr("coframe.aggregation.context._MIN_THREADED_WEIGHTS", 0)
    commitment, payload, answers = submissions[2]
    assert context.evaluate_submission(commitment, payload, answers, None, thread_count=3) == accepted[2].verdict
    partial_sum, (stripe,) = context.create_partial_sum(), context.split_stripes(1)
    forged = bytearray(payload)
    get_probe_embeddings(forged)[0, 0] += 1
    for data in (payload, forged):  # The gates accept the first and refuse the second, but the audit decides.
        verdict = context.evaluate_submission(commitment, data, submissions[3].answers, partial_sum, thread_count=3)
        assert verdict.refusal.reason == Reason.AUDIT_FAILED
    assert partial_sum.export_stripe(stripe) == context.create_partial_sum().export_stripe(stripe)


def test_gates_before_the_audit_give_the_same_verdict_and_sum(context, submissions):
    commitment, payload, answers = submissions[2]
    forged = bytearray(payload)
    get_probe_embeddings(forged)[:, 0] += 1
    (stripe,), reasons = context.split_stripes(1), []
    for data, transcript in [(payload, answers), (payload[:-1], answers), (forged, answers), (payload, answers[::-1])]:
        whole_sum, early_sum = context.create_partial_sum(), context.create_partial_sum()
        expected = context.evaluate_submission(commitment, data, transcript, whole_sum)
        gate_verdict = context.evaluate_gates(commitment, data, early_sum, 1, cache := DecodingCache())
        assert context.evaluate_submission(commitment, data, transcript, early_sum, 1, gate_verdict) == expected
        undecoded = b"" if cache.entry else data
        assert context.evaluate_submission(commitment, undecoded, transcript, None, 1, gate_verdict, cache) == expected
        if expected.refusal and not gate_verdict.refusal:
            context.add_delta(commitment, data, gate_verdict.measurements, early_sum, sign=-1)
        assert early_sum.export_stripe(stripe) == whole_sum.export_stripe(stripe)
        reasons.append(expected.refusal and expected.refusal.reason)
    assert reasons == [None, Reason.MALFORMED_REQUEST, Reason.PROBE_MISMATCH, Reason.AUDIT_FAILED]


def test_revision_is_independent_of_order_placement_and_stripes(context, submissions, accepted):
    update, finished = combine_sums(context, [sum_submissions(context, submissions)], accepted)
    partial_sums = [sum_submissions(context, part) for part in (submissions[:1], submissions[:0:-1], [])]
    other_update, other = combine_sums(context, partial_sums, accepted[::-1], stripe_count=7)
    assert update == other_update and finished.metrics == other.metrics
    assert np.array_equal(finished.weights, context.rules.apply_update(context.base_weights, update))
    assert decode_message(encode_message(finished.metrics), RoundMetrics) == finished.metrics


def test_revision_is_independent_of_the_parts_of_a_stripe(context, submissions, accepted, monkeypatch):
    partial_sums = [sum_submissions(context, part) for part in (submissions[:1], submissions[1:])]
    expected, _ = combine_sums(context, partial_sums, accepted)
    monkeypatch.setattr("coframe.aggregation.partial_sum._PART_LENGTH", 3 * context.rules.update_codec.stripe_multiple)
    assert combine_sums(context, partial_sums, accepted, stripe_count=2)[0] == expected


def test_single_delta_in_any_frame_gives_the_same_revision(context, submissions):
    """Expressing one trained model in another frame changes nothing but rounding."""
    model, frame = context.config.model, generate_frame(b"c")
    lenient = create_round_context(
        replace(
            context.config,
            recipe=Recipe(1000, delta_encoding="exact"),
            gates=replace(context.config.gates, update_bits={2: 16, 3: 5}[context.config.version]),
        ),
        *(context.assets, context.record, context.secret, context.base_weights, context.base_weights),
    )
    trained = context.base_weights + parse_payload(model, submissions[0].payload, context.config.recipe).delta
    start = fold_rotation(model, context.base_weights, frame)
    rotated = build_payload(context.config, context.assets, frame, start, fold_rotation(model, trained, frame) - start)
    updates = []
    for payload in (submissions[0].payload, rotated):
        partial_sum = lenient.create_partial_sum()
        result = SiteResult(lenient.evaluate_without_audit(payload, partial_sum))
        updates.append(combine_sums(lenient, [partial_sum], [result])[1].weights - context.base_weights)
    assert np.linalg.norm(updates[0] - updates[1]) < 0.05 * np.linalg.norm(updates[0])


def test_accumulate_repeats_and_removes_an_addition(context, submissions, accepted):
    expected, _ = combine_sums(context, [sum_submissions(context, submissions)], accepted)
    partial_sum = context.create_partial_sum(sum_submissions(context, submissions))
    for index, sign in [(3, 1), (2, 1), (2, 1), (1, 1), (0, 1), (2, -1)]:
        context.add_delta(*submissions[index][:2], accepted[index].verdict.measurements, partial_sum, sign=sign)
    assert combine_sums(context, [partial_sum], accepted)[0] == expected


def test_accumulate_detects_the_measurements_of_another_delta(context, submissions, accepted):
    with pytest.raises(IntegrityError, match="its verdict records"):
        context.add_delta(*submissions[0][:2], accepted[1].verdict.measurements, context.create_partial_sum())


@pytest.mark.parametrize("indices", [[0, 1, 2], [0, 1, 2, 3, 3]])
def test_missing_or_repeated_addition_fails_the_checksum(context, submissions, accepted, indices):
    with pytest.raises(IntegrityError, match="checksum"):
        combine_sums(context, [sum_submissions(context, [submissions[index] for index in indices])], accepted)


def test_refused_submission_cannot_be_combined(context, accepted):
    with pytest.raises(IntegrityError, match="accepting verdict"):
        combine_sums(context, [], [*accepted, SiteResult(Verdict(None, None))])


def test_weights_never_sum_to_zero(context, submissions, accepted):
    measurements = accepted[0].verdict.measurements
    gate = IncreaseGate(measurements.one_step_increase - 1000, halving_width=1)
    strict = replace_gates(context, one_step=gate, weight_decay=0)
    partial_sum = strict.create_partial_sum()
    verdict = strict.evaluate_submission(*submissions[0], partial_sum)
    assert verdict.measurements.weight == 1
    metrics = combine_sums(strict, [partial_sum], [SiteResult(verdict)])[1].metrics
    assert metrics.update_norm == pytest.approx(measurements.norm * measurements.clip / 2**16, rel=0.1)
    assert combine_sums(strict, [], [])[1].metrics.update_norm == 0


def test_weight_halves_with_each_width():
    weights = [compute_weight(IncreaseGate(100, 50, 900), increase) for increase in (-500, 100, 125, 150, 200, 900)]
    assert weights == [FULL_WEIGHT, FULL_WEIGHT, 192, 128, 64, 1]


def test_clip_bounds_the_update(context, submissions, accepted):
    clip_norm = accepted[0].verdict.measurements.norm // 4
    clipping = replace_gates(context, clip_norm=clip_norm, weight_decay=0, one_step=IncreaseGate())
    partial_sum = clipping.create_partial_sum()
    result = SiteResult(clipping.evaluate_submission(*submissions[0], partial_sum))
    assert combine_sums(clipping, [partial_sum], [result])[1].metrics.update_norm == pytest.approx(clip_norm, rel=0.05)


def test_harmful_result_is_skipped(context, submissions):
    decaying = replace_gates(context, weight_decay=60_000)
    partial_sum = decaying.create_partial_sum()
    result = SiteResult(decaying.evaluate_submission(*submissions[0], partial_sum))
    finished = combine_sums(decaying, [partial_sum], [result])[1]
    assert finished.skip.reason == Reason.REGRESSION and not finished.is_new_best


def test_harmful_update_is_halved_until_it_does_no_harm(context, submissions):
    """A decay of 92% stands in for a harmful direction."""
    decaying = replace_gates(context, weight_decay=60_000, max_halving_count=8)
    partial_sum = decaying.create_partial_sum()
    accepted = [SiteResult(decaying.evaluate_submission(*submissions[0], partial_sum))]
    update, harmful = combine_sums(decaying, [partial_sum], accepted)
    harmful_weights = harmful.weights.copy()
    halved, finished = decaying.halve_update(update, harmful, accepted)
    assert finished.skip is None and 1 <= finished.metrics.halving_count < 8
    assert finished.metrics.update_norm == pytest.approx(
        harmful.metrics.update_norm >> finished.metrics.halving_count, rel=0.01
    )
    assert np.array_equal(finished.weights, context.rules.apply_update(context.base_weights, halved))
    assert np.array_equal(harmful.weights, harmful_weights)


def test_harmless_update_is_not_halved(context, submissions, accepted):
    update, finished = combine_sums(context, [sum_submissions(context, submissions)], accepted)
    final_update, final = context.halve_update(update, finished, accepted)
    assert final_update is update and final is finished


def check_refusal(context, site, reason):
    partial_sum, (stripe,) = context.create_partial_sum(), context.split_stripes(1)
    empty = bytes(partial_sum.export_stripe(stripe))
    verdict = site.submit_delta(context, partial_sum, b"refused")
    assert verdict.refusal.reason == reason, verdict
    assert partial_sum.export_stripe(stripe) == empty
    return verdict.refusal.message


def test_large_shear_exceeds_the_residual_limit(context, sources):
    message = check_refusal(
        context, create_audited_site(sources[0], generate_sheared_frame(b"")), Reason.RESIDUAL_LIMIT
    )
    assert f"{context.config.gates.residual_limit / 2**16:.4f}" in message


def test_small_shear_is_an_invalid_frame(context, sources):
    site = create_audited_site(sources[0], generate_sheared_frame(b"", 0.001))
    assert "orthogonality error" in check_refusal(context, site, Reason.INVALID_FRAME)


def test_forged_probes_are_refused(context, sources):
    site = create_audited_site(sources[0], tamper=partial(forge_probes, seed=b"", strength=0.01))
    assert "probe embedding values differ" in check_refusal(context, site, Reason.PROBE_MISMATCH)


@pytest.mark.parametrize("gate_name", ["one_step", "five_step"])
def test_validation_increase_above_the_limit_is_refused(context, sources, gate_name):
    site = TrainingSite(PoisonedSource(sources[0]))
    increase = getattr(site.submit_delta(context, None, b"refused").measurements, f"{gate_name}_increase")
    strict = replace_gates(context, **{gate_name: IncreaseGate(limit=increase - 1)})
    assert f"is {increase / 2**16:.4f}, above the limit" in check_refusal(strict, site, Reason.VALIDATION_LIMIT)


def test_delta_that_only_lengthens_the_weights_is_refused(context):
    config = replace(context.config, recipe=Recipe(5000), gates=GateConfig(growth=context.config.gates.growth))
    lenient = create_round_context(config, context.assets, context.record, context.secret, *[context.base_weights] * 2)
    payload = build_payload(config, context.assets, IDENTITY, context.base_weights, context.base_weights // 4)
    verdict = lenient.evaluate_without_audit(payload)
    assert verdict.measurements.growth == pytest.approx(2**16 / 4, rel=0.05)
    assert (
        verdict.refusal.reason == Reason.VALIDATION_LIMIT and "growth of the weights is 0.2" in verdict.refusal.message
    )


def test_delta_that_only_shrinks_the_latent_is_refused(context):
    config = replace(context.config, recipe=Recipe(5000), gates=GateConfig(shrinkage=IncreaseGate(limit=2**16 // 10)))
    lenient = create_round_context(config, context.assets, context.record, context.secret, *[context.base_weights] * 2)
    delta = np.zeros_like(context.base_weights)
    split_layers(config.model, delta)[2][:] = split_layers(config.model, context.base_weights)[2] // -2
    verdict = lenient.evaluate_without_audit(
        build_payload(config, context.assets, IDENTITY, context.base_weights, delta)
    )
    assert verdict.measurements.shrinkage == pytest.approx(2**16 / 8, rel=0.05)
    assert verdict.refusal.reason == Reason.VALIDATION_LIMIT and "shrinkage" in verdict.refusal.message


@pytest.mark.parametrize(
    ("count", "parent_revision", "rate"), [(4, 9, 1), (400, 0, 1), (10, 9, 1.25), (400, 15, 1.5), (400, 47, 0.5)]
)
def test_outer_rate_follows_the_total_weight_and_the_revision(context, count, parent_revision, rate):
    record = replace(context.record, parent_revision=parent_revision)
    later = create_round_context(context.config, context.assets, record, context.secret, *[context.base_weights] * 2)
    step = later.compute_outer_step(160 * count)
    assert step.decay_factor == rate * 256 * context.config.gates.weight_decay


def test_each_delta_gets_its_own_validation_scale(context, submissions):
    payload, delta_ids = bytearray(submissions[0].payload), [bytes([index]) for index in range(40)]
    verdicts = [context.evaluate_without_audit(payload, None, delta_id) for delta_id in delta_ids]
    assert len({verdict.measurements.one_step_increase for verdict in verdicts}) > 10


def test_one_false_embedding_value_is_refused(context, submissions):
    payload = bytearray(submissions[0].payload)
    get_probe_embeddings(payload)[7, 0] += 1
    assert context.evaluate_without_audit(payload).refusal.message.startswith("1 of 32768 probe embedding values")


@pytest.mark.parametrize("value", [2**31 - 1, -(2**31), 2**22])
def test_weight_out_of_range_is_refused(context, submissions, value):
    payload = bytearray(submissions[0].payload)
    parse_payload(context.config.model, payload, context.config.recipe).delta[-1] = value
    assert context.evaluate_without_audit(payload).refusal.reason == Reason.OUT_OF_RANGE


def test_answers_for_another_commitment_fail_the_audit(context, submissions):
    commitment, payload, answers = submissions[0]
    for arguments in [
        (replace(commitment, participant="other"), payload, answers),
        (commitment, submissions[1].payload, answers),
        (commitment, payload, answers[:2]),
        (commitment, payload, []),
    ]:
        assert context.evaluate_submission(*arguments, None).refusal.reason == Reason.AUDIT_FAILED


def test_hostile_payloads_get_a_verdict(context, submissions):
    commitment, payload, answers = submissions[0]
    payload = bytes(payload)
    noise = np.random.default_rng(0).bytes(len(payload))
    for hostile, reason in [
        (b"", Reason.MALFORMED_REQUEST),
        (payload[:-1], Reason.MALFORMED_REQUEST),
        (noise, Reason.MALFORMED_REQUEST),
        (payload[:64] + noise[64:], Reason.INVALID_FRAME),
        (payload[:64] + IDENTITY.tobytes().ljust(len(payload) - 64, b"\0"), Reason.AUDIT_FAILED),
        (payload[:DELTA_OFFSET] + noise[DELTA_OFFSET:], Reason.AUDIT_FAILED),
    ]:
        assert context.evaluate_submission(commitment, hostile, answers, None).refusal.reason == reason


def test_collapsed_latent_is_refused(context):
    frame = np.zeros_like(IDENTITY)
    start = fold_rotation(context.config.model, context.base_weights, frame)
    payload = build_payload(context.config, context.assets, frame, start, np.zeros_like(start))
    assert context.evaluate_without_audit(payload).refusal.reason in (Reason.RESIDUAL_LIMIT, Reason.INVALID_FRAME)


def test_payload_header_test_vector(submissions):
    """The vector of docs/formats/aggregation.md."""
    assert submissions[0].payload[:64].hex() == "4346504c01000000400000001000000040000000" + "00020000" + "00" * 40


def test_assets_round_trip(definition):
    assert encode_assets(decode_assets(definition.assets_bytes)) == definition.assets_bytes
    with pytest.raises(IntegrityError, match="safetensors"):
        decode_assets(definition.assets_bytes[:-1])


@pytest.mark.parametrize("name", ["base_weights", "base_embeddings", "validation_sample"])
def test_no_verdict_results_from_an_input_that_changed_in_memory(context, submissions, name):
    weights = context.base_weights.copy()
    damaged = create_round_context(context.config, context.assets, context.record, context.secret, weights, None)
    commitment, payload, answers = submissions[0]
    confirmer = VerdictConfirmer(damaged, damaged.create_partial_sum())
    arguments = build_slot(commitment, answers), payload, answers, 1, None
    assert confirmer.evaluate_submission(*arguments).refusal is None
    gates = damaged._gates
    arrays = {"base_weights": weights, "base_embeddings": gates.base_embeddings, "validation_sample": gates._sample[0]}
    arrays[name].flat[0] ^= 1
    with pytest.raises(IntegrityError, match="changed in memory"):
        confirmer.evaluate_submission(*arguments)


def test_no_result_depends_on_a_sample_that_changed_in_memory(context, submissions, accepted):
    partial_sum, damaged = sum_submissions(context, submissions), replace_gates(context)
    combine_sums(damaged, [partial_sum], accepted)
    damaged._result_check._sample[0].flat[0] ^= 1 << 10
    with pytest.raises(IntegrityError, match="changed in memory"):
        combine_sums(damaged, [partial_sum], accepted)
