import signal
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from coframe.aggregation.delta_audit import DeltaAudit
from coframe.model.data import EpisodeSource
from coframe.node.rounds import audit_processes
from coframe.node.rounds.audit_processes import AuditProcesses
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.encoding import hash_bytes, hash_message
from coframe.protocol.rounds import Commitment, derive_challenge_seed, derive_trace_context
from coframe.simulation.federation import Federation
from coframe.simulation.warehouse import generate_episodes
from coframe.site.contributor import Contributor, TrainingJob
from tests.administration.live_pool import create_definition


@pytest.fixture(scope="module")
def submission(tmp_path_factory):
    tmp_path = tmp_path_factory.mktemp("site")
    context = Federation(create_definition(local_steps=20, quorum=2), seed=1).open_round()
    trace_context = derive_trace_context(context.record, "north")
    contributor = Contributor(EpisodeSource(generate_episodes(context.assets.stem, 1, 128)))
    job = TrainingJob(
        context.record, context.config, context.assets, context.base_weights, trace_context, bytes(32), tmp_path
    )
    contribution = contributor.build_contribution(job)
    payload, answers, prover = contribution.payload, [], contributor.create_prover(tmp_path)
    commitment = Commitment(
        1, hash_message(context.record), 0, "north", hash_bytes(payload), len(payload), contribution.trace_root
    )
    for index in range(3):
        blobs = [describe_blob(BlobKind.SUBMISSION, 1, answer) for answer in answers]
        answers.append(bytes(prover.answer(index, derive_challenge_seed(context.secret, commitment, blobs))))
    audit = DeltaAudit(context.audit, context.config, context.secret, commitment, trace_context)
    return context, audit, [payload, *answers]


def has_child_passed(processes, audit, blobs):
    local_calls = []
    processes.run_audit(audit, blobs, partial(local_calls.append, None))
    return not local_calls


def test_verdicts_do_not_depend_on_the_child_processes(submission, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delattr("os.memfd_create", raising=False)  # As in conda's builds of Python.
    context, audit, (payload, *answers) = submission
    forged_answers = [*answers[:2], answers[2][:-1] + bytes([answers[2][-1] ^ 1])]
    commitment, processes = audit.commitment, AuditProcesses(1)

    def assert_verdicts_are_unchanged() -> None:
        for transcript in (answers, forged_answers):
            verdict = context.evaluate_submission(commitment, payload, transcript, None, 1, processes.run_audit)
            assert verdict == context.evaluate_submission(commitment, payload, transcript, None)
            assert (verdict.refusal is None) == (transcript is answers)

    processes.start_round(context.base_weights)
    assert has_child_passed(processes, audit, [payload, *answers])
    assert_verdicts_are_unchanged()
    (process,) = (child._process for child in processes._children)
    process.kill()
    process.wait()
    assert not has_child_passed(processes, audit, [payload, *answers])
    assert_verdicts_are_unchanged()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_dead_or_hung_process_is_replaced_within_the_round(submission, monkeypatch, signal_number) -> None:
    context, audit, blobs = submission
    processes = AuditProcesses(1)
    processes.start_round(context.base_weights)
    assert has_child_passed(processes, audit, blobs)
    process = processes._children[0]._process
    process.send_signal(signal_number)
    try:
        with monkeypatch.context() as patch:
            patch.setattr(audit_processes, "VERIFICATION_TIMEOUT_S", 0.2)
            assert not ThreadPoolExecutor(1).submit(has_child_passed, processes, audit, blobs).result(timeout=20)
        assert has_child_passed(processes, audit, blobs)
        assert process.poll() == -signal.SIGKILL
    finally:
        process.kill()
