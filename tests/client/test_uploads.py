from types import SimpleNamespace

import pytest

from coframe.client.connection import Connection
from coframe.client.credentials import Credentials
from coframe.client.requests import ClientOptions
from coframe.client.uploads import MAX_OFFSET_MISMATCH_COUNT, Upload
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.protocol.members import PoolIdentity
from coframe.protocol.signatures import SigningKey

CONTENT = bytes(range(100))


async def send_and_fail(upload, offset, reason):
    """Return the request, and whether its attempt counts as progress."""
    requests = []

    async def refuse_request(request):
        requests.append(request)
        raise RefusalError(reason, "refused")

    attempt = SimpleNamespace(send_request=refuse_request, has_advanced=False)
    with pytest.raises(RefusalError):
        await upload.send_remainder(attempt, offset)
    return requests[0], attempt.has_advanced


async def test_only_a_higher_offset_than_before_is_progress():
    upload = Upload("/target", CONTENT)
    results = [await send_and_fail(upload, offset, Reason.UNAVAILABLE) for offset in (0, 40, 10, 40, 500, 600)]
    assert [has_advanced for _, has_advanced in results] == [False, True, False, False, True, False]
    assert [bytes(request.body) for request, _ in results] == [CONTENT[start:] for start in (0, 40, 10, 40, 100, 100)]


async def test_offset_that_the_nodes_keep_refusing_is_replaced_by_the_whole_content():
    upload = Upload("/target", CONTENT)
    results = [await send_and_fail(upload, 40, Reason.OFFSET_MISMATCH) for _ in range(MAX_OFFSET_MISMATCH_COUNT + 1)]
    expected = ["/target?offset=40"] * MAX_OFFSET_MISMATCH_COUNT + ["/target?offset=0"]
    assert [request.target for request, _ in results] == expected


@pytest.mark.parametrize("has_advanced", [False, True])
async def test_retry_timeout_counts_from_the_last_progress(has_advanced):
    identity, attempt_count = PoolIdentity("0" * 64, ("http://127.0.0.1:1",), None), 0
    connection = Connection(Credentials(identity, "site", SigningKey.generate()), ClientOptions(retry_timeout_s=1e-9))

    async def fail_five_times(attempt):
        nonlocal attempt_count
        attempt.has_advanced, attempt_count = has_advanced, attempt_count + 1
        raise RefusalError(Reason.NODE_BUSY if attempt_count <= 5 else Reason.LATE, "refused")

    with pytest.raises(RefusalError) as refusal:
        await connection.run_operation(fail_five_times)
    await connection.close()
    assert (attempt_count, isinstance(refusal.value, UnavailableError)) == ((6, False) if has_advanced else (2, True))
