"""Requests to etcd's peer port, in the protocol of its members. etcd 3.4 and 3.5 share it.

Neither affects Raft's safety: one equals an early election timeout, and the other a lost connection.
"""

import asyncio

import aiohttp

from coframe.node.etcd.protobuf import encode_fields
from coframe.node.rpc import Endpoint
from coframe.protocol.errors import UnavailableError
from coframe.storage.congestion import reset_connection
from coframe.storage.metadata.gateway import OPERATION_TIMEOUT_S, Reply

TIMEOUT_NOW_MESSAGE_TYPE = 14


async def _send_request(
    session: aiohttp.ClientSession, endpoint: Endpoint, status: Reply, target_id: int, path: str, body: bytes | None
) -> None:
    """``status`` is the own member's reply to ``maintenance/status``. A stream is closed after its headers."""
    headers = {
        "X-Etcd-Cluster-ID": f"{int(status['header']['cluster_id']):x}",
        "X-Server-Version": status["version"],
        "X-Raft-To": f"{target_id:x}",
    }
    method, url, host = "GET" if body is None else "POST", endpoint.url + path, endpoint.certificate_host
    try:
        async with (
            asyncio.timeout(OPERATION_TIMEOUT_S),
            session.request(method, url, data=body, headers=headers, server_hostname=host) as response,
        ):
            # An orderly close of TLS would keep reading the stream, which the leader would then keep using.
            if response.connection is not None and response.connection.transport is not None:
                reset_connection(response.connection.transport)
    except (aiohttp.ClientError, OSError) as error:
        raise UnavailableError(f"{endpoint.name} did not answer {path}: {error!r}") from error
    if not response.ok:
        raise UnavailableError(f"{endpoint.name} failed {path} with status {response.status}")


async def force_election(session: aiohttp.ClientSession, own_endpoint: Endpoint, status: Reply, term: int) -> None:
    """Have the own member campaign as after a transfer, so that the voters answer although they hear a leader.

    ``term`` is its current term. The message has the next one, because a candidate would otherwise ignore it.
    """
    member_id = int(status["header"]["member_id"])
    message = encode_fields(TIMEOUT_NOW_MESSAGE_TYPE, member_id, member_id, term + 1)
    await _send_request(session, own_endpoint, status, member_id, "/raft", message)


async def reset_append_stream(session: aiohttp.ClientSession, endpoint: Endpoint, status: Reply, peer_id: int) -> None:
    """Replace the own member's stream from ``peer_id``, which then drops its queue. The member connects again."""
    path = f"/raft/stream/msgapp/{int(status['header']['member_id']):x}"
    await _send_request(session, endpoint, status, peer_id, path, None)
