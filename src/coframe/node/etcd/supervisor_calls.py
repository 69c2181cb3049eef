"""The calls that a supervisor answers itself, and their client."""

import asyncio
import ssl
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AbstractAsyncContextManager, aclosing, suppress
from typing import TypeVar

import aiohttp
import msgspec
import structlog

from coframe.concurrency.tasks import start_task
from coframe.node.rpc import Endpoint, create_session, send_request
from coframe.protocol.encoding import decode_message
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.protocol.nodes import NodeAddress
from coframe.storage.metadata import MetadataStore
from coframe.storage.metadata.checksums import DamagedRecordError, Records
from coframe.storage.metadata.etcd import EtcdStore
from coframe.storage.metadata.gateway import OPERATION_TIMEOUT_S, EtcdGateway

CALL_PATH_PREFIX = "/v3/"
VERIFY_METHOD = "supervisor/verify"
EVIDENCE_METHOD = "supervisor/evidence"
RECORDS_METHOD = "supervisor/records"
TRANSFER_METHOD = "supervisor/transfer"
PROBE_METHOD = "supervisor/probe"
VERIFY_TIMEOUT_S = 60.0
REPLICA_READ_TIMEOUT_S = 2.0
# A ValueError comes from a malformed host, which 0.2.0 accepted into the node set.
REQUEST_ERRORS = (CoframeError, TimeoutError, ValueError)

T = TypeVar("T")

log = structlog.get_logger()


class VerifyReply(msgspec.Struct, frozen=True):
    is_intact: bool  # If not, the member stops.


class EvidenceRequest(msgspec.Struct, frozen=True):
    log_epoch: int
    log_position: tuple[int, int]


class LogSummary(msgspec.Struct, frozen=True):
    revision: int  # etcd's count of successful writes.
    digest: str  # Of the records.


class EvidenceReply(msgspec.Struct, frozen=True):
    summary: LogSummary | None  # None unless the node has an intact log of the requested epoch and position.


class RecordsReply(msgspec.Struct, frozen=True):
    records: dict[str, bytes] | None  # None unless the node offers those of the requested epoch and position.


class ProbeRequest(msgspec.Struct, frozen=True):
    node_indices: tuple[int, ...]


class ProbeReply(msgspec.Struct, frozen=True):
    is_reachable: bool  # The etcd member of one of those nodes has answered.


class TransferRequest(msgspec.Struct, frozen=True):
    candidates: tuple[int, ...]  # For etcd's leadership, the preferred one first.
    is_slow: bool  # Otherwise the leader is only remote.


def send_supervisor_request(
    session: aiohttp.ClientSession, url: str, method: str, path: str, message: object = None
) -> AbstractAsyncContextManager[aiohttp.ClientResponse]:
    return send_request(session, Endpoint(url, url), path, message, method)


async def call_supervisor(
    url: str,
    ssl_context: ssl.SSLContext,
    method: str,
    reply_type: type[T],
    request: msgspec.Struct | None = None,
    timeout_s: float = OPERATION_TIMEOUT_S,
) -> T | None:
    """Return None if the node does not answer, or its reply is malformed."""
    with suppress(*REQUEST_ERRORS):
        async with (
            create_session(ssl_context) as session,
            asyncio.timeout(timeout_s),
            send_supervisor_request(session, url, "POST", CALL_PATH_PREFIX + method, request) as response,
        ):
            return decode_message(await response.read(), reply_type)
    return None


async def request_verification(node: NodeAddress, ssl_context: ssl.SSLContext) -> bool:
    """Have ``node`` verify every checksum in its database. Return False if it has found damage."""
    reply = await call_supervisor(
        node.supervisor_url, ssl_context, VERIFY_METHOD, VerifyReply, timeout_s=VERIFY_TIMEOUT_S
    )
    return reply is None or reply.is_intact


class ReplicaFallback:
    """What a process of node ``node_index`` does about a damaged record in the node's own etcd member."""

    def __init__(self, nodes: Sequence[NodeAddress], node_index: int, create_context: Callable[[], ssl.SSLContext]):
        self._nodes = nodes
        self._node_index = node_index
        self._create_context = create_context
        self._verification: asyncio.Task[bool] | None = None

    async def read_replica(self, read: Callable[[MetadataStore], Awaitable[Records]]) -> Records:
        """Have the member replaced, and meanwhile return what another one has."""
        ssl_context = self._create_context()
        if self._verification is None or self._verification.done():
            log.error("metadata_record_damaged", advice="check this node's disk")
            self._verification = start_task(request_verification(self._nodes[self._node_index], ssl_context))
        for index, node in enumerate(self._nodes):
            if index != self._node_index:
                with suppress(UnavailableError, TimeoutError):
                    async with (
                        aclosing(EtcdGateway.connect_tls(node.supervisor_url, ssl_context)) as gateway,
                        asyncio.timeout(REPLICA_READ_TIMEOUT_S),
                    ):
                        return await read(EtcdStore(gateway))
        raise DamagedRecordError("a metadata record on this node is damaged, and no other node has returned it")
