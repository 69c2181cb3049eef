"""Tells a deleted blob from an outage while a node is down."""

import re

from coframe.client.attempt import Attempt
from coframe.client.requests import Request
from coframe.client.transport import PoolClient
from coframe.protocol.api import format_blob_target
from coframe.protocol.blobs import BlobRef
from coframe.protocol.errors import RefusalError

# While a node is down, every release answers `unavailable` with this text in place of `not_found`.
_NO_PIECE_PATTERN = re.compile(r"(\d+) of (\d+) nodes answered, with 0 pieces$")


async def is_absent_from_majority(client: PoolClient, blob: BlobRef) -> bool:
    """Return whether most nodes say that neither their archive nor a majority of the nodes has a piece of ``blob``.

    A write reaches a majority, so such a blob was deleted or lost. One node's reply could be due to a wrong archive.
    """
    connection, confirming_urls = client.connection, list[str]()
    request = Request("GET", format_blob_target(blob), range_start=blob.size - 1, receive_chunk=lambda _: None)

    async def request_last_byte(attempt: Attempt) -> bool:
        try:
            await attempt.send_request(request)
        except RefusalError as error:
            if (match := _NO_PIECE_PATTERN.search(error.message)) and 2 * int(match[1]) > int(match[2]):
                if connection.is_balanced or attempt.node_url not in confirming_urls:
                    confirming_urls.append(attempt.node_url)
                if len(confirming_urls) >= connection.count_majority_attempts():
                    return True
                connection.leave_node(attempt.node_index)
            raise
        return False

    return blob.size > 0 and await connection.run_operation(request_last_byte)
