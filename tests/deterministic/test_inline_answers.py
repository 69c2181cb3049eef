"""Between regions, a small answer is recorded with its content while its blob is still being stored."""

import pytest

from coframe.node.api import admission
from coframe.node.state.records import Records
from coframe.protocol.blobs import BlobKind
from coframe.protocol.errors import UnavailableError
from coframe.protocol.rounds import select_accepted
from tests.deterministic.blobs import SimulatedBlobStore
from tests.deterministic.scenario import Behavior
from tests.deterministic.test_cross_check import run_regions

BEHAVIORS = (*(Behavior.HONEST,) * 3, *(Behavior.ABANDONER,) * 4, Behavior.EQUIVOCATOR, Behavior.DUPLICATOR)


@pytest.fixture(autouse=True)
def failing_first_writes(monkeypatch):
    """The first write of each payload and answer fails after its body has arrived."""
    put_blob, failed_blobs = SimulatedBlobStore.put, set()

    async def fail_once(store, blob, data):
        if blob.kind is BlobKind.SUBMISSION and blob not in failed_blobs:
            failed_blobs.add(blob)
            raise UnavailableError("the first write fails")
        await put_blob(store, blob, data)

    monkeypatch.setattr(SimulatedBlobStore, "put", fail_once)
    monkeypatch.setattr(admission, "has_distant_regions", lambda _view: True)


@pytest.mark.parametrize("seed", range(3))
def test_answers_whose_first_write_failed_are_durable_before_their_verdict(seed):
    report, _, violation = run_regions(seed, "abc", behaviors=BEHAVIORS)
    assert violation is None
    assert len(select_accepted(report.submissions)) >= 4
    assert any(0 < len(submission.answers) < 3 for submission in report.submissions)


def test_checker_finds_an_inline_answer_that_never_becomes_a_blob(monkeypatch):
    async def store_nothing(_records, _answers):
        pass

    monkeypatch.setattr(Records, "store_inline_answers", store_nothing)
    assert "promise 1" in str(run_regions(0, "abc", behaviors=BEHAVIORS)[2])


def test_earlier_answers_are_stored_while_the_last_one_arrives(monkeypatch):
    """The failed first writes leave earlier answers to store, as a change of the node or the API worker does."""
    store_answer, store_inline_answers = admission.Admission._store_answer, Records.store_inline_answers
    arriving_slots, overlaps = [], []

    async def record_upload(self, slot, *arguments):
        arriving_slots.append(slot)
        try:
            await store_answer(self, slot, *arguments)
        finally:
            arriving_slots.remove(slot)

    async def record_overlap(records, answers):
        if answers:
            overlaps.append(any(set(answers) <= set(slot.answers) for slot in arriving_slots))
        await store_inline_answers(records, answers)

    monkeypatch.setattr(admission.Admission, "_store_answer", record_upload)
    monkeypatch.setattr(Records, "store_inline_answers", record_overlap)
    assert run_regions(0, "abc", behaviors=(Behavior.HONEST,) * 3)[2] is None
    assert overlaps and all(overlaps)
