"""A retention deletes submissions only together with a current list of the references that it must spare."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from coframe.node.state import reference_reader
from coframe.node.state.reference_reader import ReferenceReader
from coframe.node.workers.maintenance_worker import LedgerCatalog
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.protocol.retention_window import RetentionWindow
from coframe.storage.blobs.maintenance import PoolProgress

REFERENCE, OTHER_PAYLOAD = (describe_blob(BlobKind.SUBMISSION, 2, content) for content in (b"a", b"b"))


class Reports:
    """Each report names ``reference``, in a pool with an archive and a retention of 3 rounds."""

    def __init__(self) -> None:
        self.reference, self.error = REFERENCE, None
        self.catalog = LedgerCatalog(AsyncMock(get=AsyncMock(return_value=None)), Mock())
        self.catalog._references = ReferenceReader(self, self)

    async def get_result(self, round_number):
        return SimpleNamespace(report=(round_number, self.reference))

    async def get(self, report):
        if self.error is not None:
            raise self.error
        history = Mock(shares=Mock(list_blobs=lambda _: [report[1]]))
        return Mock(record=Mock(round_number=report[0]), list_fill_blobs=list, get_next_history=lambda: history)

    async def read_progress(self, ended_round_number: int) -> PoolProgress:
        progress = PoolProgress(ended_round_number, ended_round_number, False, frozenset(), 3)
        return await self.catalog._add_references(progress)


@pytest.fixture
def reports(monkeypatch):
    monkeypatch.setattr(reference_reader, "decode_message", lambda report, _: report)
    return Reports()


@pytest.mark.parametrize("previous_round_number", [None, 4])
@pytest.mark.parametrize("error", [UnavailableError("1 of 3 nodes answered"), RefusalError(Reason.NOT_FOUND, "")])
async def test_nothing_more_expires_or_is_evicted_while_a_report_is_unreadable(reports, previous_round_number, error):
    previous = (await reports.read_progress(previous_round_number)).window if previous_round_number else None
    reports.error = error
    progress = await reports.read_progress(5)
    assert progress.window == (previous or RetentionWindow()) and progress.window.is_needed(REFERENCE)
    assert not progress.may_evict and bool(progress.reference_error) == isinstance(error, UnavailableError)
    reports.error = None
    progress = await reports.read_progress(5)
    assert progress.window == progress.undeleted == RetentionWindow(2, frozenset({REFERENCE}))
    assert progress.next_references == {REFERENCE} and not progress.is_provisional


@pytest.mark.parametrize("error", [None, UnavailableError("1 of 3 nodes answered")])
async def test_references_of_a_report_that_a_recovery_has_replaced_do_not_apply(reports, error):
    assert not (await reports.read_progress(5)).window.is_needed(OTHER_PAYLOAD)
    reports.reference, reports.error = OTHER_PAYLOAD, error
    assert (await reports.read_progress(5)).window.is_needed(OTHER_PAYLOAD)
