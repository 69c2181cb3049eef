"""Which replies of two nodes make a backup count a blob as missing while the third node is down."""

from itertools import count
from unittest.mock import AsyncMock

import pytest

from coframe.admin.backup import _BlobCopier
from coframe.client.attempt import Attempt
from coframe.client.credentials import Credentials
from coframe.client.transport import PoolClient
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.errors import IntegrityError, UnavailableError
from coframe.protocol.members import PoolIdentity
from coframe.protocol.signatures import SigningKey
from coframe.replay.bundle import get_blob_path

CONTENT = b"payload"
BLOB = describe_blob(BlobKind.SUBMISSION, 2, CONTENT)
NO_PIECE = f"cannot rebuild the submission blob {BLOB.digest}: 2 of 3 nodes answered, with 0 pieces"
FAILURES_PER_TIMEOUT = 6


@pytest.fixture
def replies(monkeypatch):
    """By node index: the message of an `unavailable`, or the content."""
    replies = [NO_PIECE, NO_PIECE, "connection refused"]

    async def send_request(attempt, request):
        if isinstance(reply := replies[attempt.node_index], str):
            raise UnavailableError(reply)
        request.receive_chunk(reply[request.range_start :])

    monkeypatch.setattr(Attempt, "send_request", send_request)
    return replies


@pytest.fixture
def timeouts():
    return []


@pytest.fixture
async def copier(replies, timeouts, tmp_path, monkeypatch):
    """An operation times out by its number of failures, not by the clock."""
    key = SigningKey(bytes(32))
    identity = PoolIdentity(key.public_key, tuple(f"http://node-{index}.invalid" for index in range(3)), None)
    async with PoolClient(Credentials(identity, "admin", key)) as client:
        run_operation = client.connection.run_operation

        async def run_with_failure_limit(*arguments):
            failure_numbers = count(1)

            def check_failure_count(_duration_s, failure, _errors):
                if next(failure_numbers) == FAILURES_PER_TIMEOUT:
                    timeouts.append(failure)
                    raise failure

            monkeypatch.setattr(client.connection, "_check_retry_timeout", check_failure_count)
            return await run_operation(*arguments)

        monkeypatch.setattr(client.connection, "run_operation", run_with_failure_limit)
        monkeypatch.setattr(client.connection.monitor, "detect_failure", AsyncMock(return_value=False))
        yield _BlobCopier(client, tmp_path, has_submissions=True)


async def test_blobs_that_a_majority_lacks_are_missing_after_one_timeout(copier, timeouts):
    for round_number in (2, 3, 4):
        await copier.save_blobs([describe_blob(BlobKind.SUBMISSION, round_number, CONTENT)])
    assert (copier.missing_submission_count, len(timeouts)) == (3, 1)


async def test_required_blob_that_a_majority_lacks_fails_the_backup(copier):
    with pytest.raises(IntegrityError, match="could not be restored"):
        await copier.save_required_blobs([describe_blob(BlobKind.REVISION, 2, CONTENT)])


@pytest.mark.parametrize("node_index", [0, 1])
async def test_blob_that_only_one_node_serves_is_saved_after_a_missing_one(copier, replies, tmp_path, node_index):
    await copier.save_blobs([describe_blob(BlobKind.SUBMISSION, 3, b"deleted")])
    replies[node_index] = CONTENT
    await copier.save_blobs([BLOB])
    assert get_blob_path(tmp_path, BLOB).read_bytes() == CONTENT


@pytest.mark.parametrize(
    "message",
    [NO_PIECE.replace("2 of 3", "1 of 3"), NO_PIECE.replace("0 pieces", "1 pieces"), "the archive did not answer"],
    ids=["minority", "one_piece", "archive_error"],
)
async def test_blob_that_may_exist_fails_the_backup(copier, replies, message):
    replies[1] = message
    with pytest.raises(UnavailableError):
        await copier.save_blobs([BLOB])


async def test_record_that_a_restore_lost_does_not_fail_the_backup(copier):
    await copier.save_blobs([record := describe_blob(BlobKind.RECORD, 0, CONTENT)])
    assert copier.missing_blobs == {record}
