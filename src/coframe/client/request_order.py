"""Signs an administrator's request for one position in the pool's sequence, so that no host can apply it twice."""

from collections.abc import Awaitable, Callable
from dataclasses import replace
from typing import Any

from coframe.client.requests import Request
from coframe.protocol.administration import REQUEST_HASH_PATH
from coframe.protocol.encoding import Digest
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.trust import TrustRoot

REQUEST_HASH_REQUEST = Request("GET", REQUEST_HASH_PATH, Digest | None)
ORDER_ATTEMPT_COUNT = 64  # Each failure means that another administrator's request has committed.


async def send_in_order(
    send_request: Callable[[Request], Awaitable[Any]], request: Request, trust_root: TrustRoot
) -> Any:
    """A pool of one region has no request hash, so it is asked for one only after a refusal."""
    has_hash, remaining_count = trust_root.region_threshold > 1, ORDER_ATTEMPT_COUNT
    while True:
        target = request.target
        if has_hash and (request_hash := await send_request(REQUEST_HASH_REQUEST)) is not None:
            target += f"{'&' if '?' in target else '?'}after={request_hash}"
        try:
            return await send_request(replace(request, target=target))
        except RefusalError as error:
            if error.reason is not Reason.STALE_POSITION or not (remaining_count := remaining_count - 1):
                raise
        has_hash = True
