"""A node's repeated evaluation, on the real audit and gates."""

import os
from types import SimpleNamespace

import pytest

from coframe.concurrency import core_groups
from coframe.formats.version2 import gates
from coframe.model import product_check
from coframe.model.network import UNIT_SCALE, Network
from coframe.model.product_check import CHECK_ROW_COUNT, RecordingNetwork
from coframe.node.rounds.active_round import create_confirmed_context
from coframe.node.rounds.confirmation import VerdictConfirmer
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.errors import IntegrityError, Reason
from tests.aggregation.sites import create_audited_site


@pytest.fixture(scope="module")
def submission(context, sources):
    return create_audited_site(sources[0]).prepare_submission(context, b"seed")


@pytest.fixture(autouse=True)
def check_narrow_layers(monkeypatch):
    monkeypatch.setattr(product_check, "MIN_CHECKED_WIDTH", 1)


def build_slot(commitment, answers):
    blobs = [describe_blob(BlobKind.SUBMISSION, commitment.round_number, answer) for answer in answers]
    return SimpleNamespace(commitment=SimpleNamespace(message=commitment), answers=blobs)


def flip_last_bit(data):
    return bytes(data[:-1]) + bytes([data[-1] ^ 1])


@pytest.mark.parametrize("has_gate_verdict", [False, True])
def test_confirmed_verdict_and_sum_equal_those_of_one_evaluation(context, submission, has_gate_verdict):
    commitment, payload, answers = submission
    actual_sum, expected_sum, (stripe,) = *(context.create_partial_sum() for _ in range(2)), context.split_stripes(1)
    confirmer = VerdictConfirmer(context, actual_sum)
    gate_verdict = confirmer.evaluate_gates(commitment, payload, 1) if has_gate_verdict else None
    verdict = confirmer.evaluate_submission(build_slot(commitment, answers), payload, answers, 1, gate_verdict)
    assert verdict == context.evaluate_submission(commitment, payload, answers, expected_sum)
    assert actual_sum.export_stripe(stripe) == expected_sum.export_stripe(stripe)


def test_false_answer_gets_its_refusal(context, submission):
    commitment, payload, answers = submission
    answers = [flip_last_bit(answers[0]), *answers[1:]]
    confirmer = VerdictConfirmer(context, context.create_partial_sum())
    verdict = confirmer.evaluate_submission(build_slot(commitment, answers), payload, answers, 1, None)
    assert verdict.refusal.reason == Reason.AUDIT_FAILED


@pytest.mark.parametrize("blob_index", [0, 1], ids=["payload", "answer"])
def test_blob_that_changed_after_its_read_gets_no_verdict(context, submission, blob_index):
    commitment, payload, answers = submission
    blobs = [flip_last_bit(data) if index == blob_index else data for index, data in enumerate((payload, *answers))]
    confirmer = VerdictConfirmer(context, context.create_partial_sum())
    with pytest.raises(IntegrityError, match="has hash"):
        confirmer.evaluate_submission(build_slot(commitment, answers), blobs[0], blobs[1:], 1, None)


@pytest.mark.parametrize("flips", [(1 << 10, 0), (0, 1 << 10)])
def test_error_in_either_evaluation_gets_no_verdict(context, submission, monkeypatch, flips):
    (commitment, payload, answers), remaining_flips = submission, list(flips)
    measure_network = gates.measure_network

    def measure_with_bit_flip(*arguments):
        scores = measure_network(*arguments)
        return scores._replace(latent_norm=scores.latent_norm ^ remaining_flips.pop())

    monkeypatch.setattr(gates, "measure_network", measure_with_bit_flip)
    confirmer = VerdictConfirmer(context, context.create_partial_sum())
    with pytest.raises(IntegrityError, match="two evaluations"):
        confirmer.evaluate_submission(build_slot(commitment, answers), payload, answers, 1, None)
    assert confirmer.is_sum_damaged


def test_second_evaluation_multiplies_only_the_check_rows(context, submission, monkeypatch):
    (commitment, payload, answers), row_counts, compile_product = submission, [], Network._compile_product

    def count_rows(network, layer, inputs, *arguments):
        if not isinstance(network, RecordingNetwork):
            row_counts.append(len(inputs))
        return compile_product(network, layer, inputs, *arguments)

    monkeypatch.setattr(Network, "_compile_product", count_rows)
    confirmer = VerdictConfirmer(context, context.create_partial_sum())
    assert confirmer.evaluate_submission(build_slot(commitment, answers), payload, answers, 3, None).refusal is None
    assert set(row_counts) == {2 * CHECK_ROW_COUNT}


def test_wrong_weights_in_the_first_evaluation_get_no_verdict(context, submission, monkeypatch):
    (commitment, payload, _), load = submission, RecordingNetwork.load

    def load_with_wrong_scale(network, weights, delta, scale=UNIT_SCALE):
        load(network, weights, delta, scale if scale == UNIT_SCALE else scale // 2)

    monkeypatch.setattr(RecordingNetwork, "load", load_with_wrong_scale)
    with pytest.raises(IntegrityError, match="two evaluations"):
        VerdictConfirmer(context, context.create_partial_sum()).evaluate_gates(commitment, payload, 1)


def test_accumulators_too_large_for_the_check_are_computed_again(context, submission, monkeypatch):
    monkeypatch.setattr(product_check, "MAX_CHECKED_BIT_COUNT", 1)
    test_confirmed_verdict_and_sum_equal_those_of_one_evaluation(context, submission, has_gate_verdict=False)


@pytest.fixture
def defective_core(monkeypatch, tmp_path):
    """Of two simulated cores, a thread runs on the first that it may use. Core 0 always computes a wrong norm."""
    masks, measure_network = [{0, 1}], gates.measure_network

    def measure_with_defect(*arguments):
        scores = measure_network(*arguments)
        return scores._replace(latent_norm=scores.latent_norm ^ (0 in masks[-1]) << 10)

    monkeypatch.setattr(core_groups, "CPU_DIRECTORY", tmp_path)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: masks[-1])
    monkeypatch.setattr(os, "sched_setaffinity", lambda _, cpus: masks.append(cpus))
    monkeypatch.setattr(gates, "measure_network", measure_with_defect)


def test_error_that_one_core_repeats_gets_no_verdict(context, submission, defective_core):
    commitment, payload, answers = submission
    confirmer = VerdictConfirmer(context, context.create_partial_sum())
    with pytest.raises(IntegrityError, match="two evaluations"):
        confirmer.evaluate_gates(commitment, payload, 1)
    with pytest.raises(IntegrityError, match="two evaluations"):
        confirmer.evaluate_submission(build_slot(commitment, answers), payload, answers, 1, None)


def test_other_cores_confirm_the_references(defective_core):
    masks = []

    def create_context():
        masks.append(os.sched_getaffinity(0))
        return SimpleNamespace(confirm_references=lambda: masks.append(os.sched_getaffinity(0)))

    create_confirmed_context(create_context)
    assert masks in ([{0}, {1}], [{1}, {0}])
