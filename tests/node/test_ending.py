"""The report of an aborted round."""

from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from coframe.node.rounds import ending
from coframe.node.state.ledger import Ledger, RoundState, Slot
from coframe.node.state.records import Records
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.encoding import decode_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.rounds import ZERO_DIGEST, Commitment, Refusal, RoundReport
from coframe.protocol.signatures import Signed
from coframe.storage.metadata.sqlite import SqliteStore, create_database
from tests.node.pool_keys import NODE_KEYS
from tests.release.vectors import ADMINISTRATOR, GENESIS, RECORD_2

ABORT = Refusal(Reason.ROUND_ABORTED, "aborted")


class FullBlobStore:
    """Has room for ``answer_count`` answers, and for the report."""

    def __init__(self, answer_count):
        self.contents, self._answer_count = {}, answer_count

    async def put(self, blob, data):
        if blob.kind is BlobKind.SUBMISSION and blob not in self.contents and len(self.contents) >= self._answer_count:
            raise RefusalError(Reason.STORAGE_FULL, "0 bytes are free")
        self.contents[blob] = data


@pytest.mark.parametrize("stored_count", range(3))
async def test_abort_on_full_disks_lists_exactly_the_answers_that_have_blobs(tmp_path, monkeypatch, stored_count):
    create_database(tmp_path / "metadata.sqlite")
    metadata, blobs, round_number = SqliteStore(tmp_path / "metadata.sqlite"), FullBlobStore(stored_count), 1
    await (ledger := Ledger(metadata, NODE_KEYS)).initialize(GENESIS, ADMINISTRATOR, None)
    commitment = Commitment(round_number, ZERO_DIGEST, 0, "site", ZERO_DIGEST, 1, ZERO_DIGEST)
    slot = Slot(Signed(commitment, 2 * ZERO_DIGEST), 0)
    assert await ledger.swap_slot(None, slot)
    for content in (b"first answer", b"second answer"):
        answers = (*slot.answers, describe_blob(BlobKind.SUBMISSION, round_number, content))
        previous, slot = slot, replace(slot, answers=answers)
        assert await ledger.swap_slot(previous, slot, inline_answer=content)
    records, record = Records(ledger, blobs), replace(RECORD_2, round_number=round_number)
    monkeypatch.setattr(records, "get_private_record", AsyncMock(return_value=record))
    monkeypatch.setattr(ending, "commit_ending", AsyncMock())
    state = RoundState("closed", GENESIS, record, ZERO_DIGEST, abort=ABORT)

    assert await ending.end_aborted_round(ledger, records, state, ABORT) is None  # It only refuses the delta.
    assert await ending.end_aborted_round(ledger, records, state, ABORT) is not None
    await metadata.close()

    *answer_blobs, report_blob = blobs.contents
    (submission,) = decode_message(blobs.contents[report_blob], RoundReport).submissions
    assert submission.answers == tuple(answer_blobs) == slot.answers[:stored_count]
