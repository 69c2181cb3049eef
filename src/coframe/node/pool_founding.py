"""A node's side of the founding. Until a store has started, the supervisor serves it on the API port."""

import asyncio
import secrets
from contextlib import suppress
from http import HTTPStatus

import structlog
from aiohttp import web
from aiohttp.typedefs import Handler

from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.node.http_buffers import build_reply
from coframe.node.keys.key_files import ensure_node_key, save_trust_chain
from coframe.node.keys.key_store import CHAIN_KEY
from coframe.node.node_directory import NodeDirectory
from coframe.node.rpc import add_release_header
from coframe.node.settings import NodeSettings
from coframe.node.state.initial_records import InitialRecords, read_initial_records, write_initial_records
from coframe.protocol.encoding import Digest, decode_message, encode_message, hash_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.founding import FOUNDING_PATH, Founding, FoundingOffer
from coframe.protocol.rounds import Refusal
from coframe.protocol.signatures import Signed, verify_message
from coframe.protocol.trust import TrustChain, TrustRoot
from coframe.storage.record_file import CorruptFileError, read_record, write_record

BIND_RETRY_POLICY = RetryPolicy(5.0)
WAITING_MESSAGE = (
    "this node has no metadata. A new pool starts at its administrator's first command, such as `coframe pool status`. "
    "If the pool has run before, start its other nodes, or run `coframe pool restore` with a backup"
)

log = structlog.get_logger()


def _read_accepted_chain(directory: NodeDirectory) -> TrustChain | None:
    with suppress(FileNotFoundError):
        return decode_message(read_initial_records(directory)[CHAIN_KEY], TrustChain)
    return None


def create_nonce(directory: NodeDirectory) -> None:
    """It is stored, so that a founding can be completed after a restart, and deleted when a store has started."""
    try:
        read_record(directory.founding_nonce_path, Digest)
    except (FileNotFoundError, CorruptFileError):
        write_record(directory.founding_nonce_path, secrets.token_hex(32))


def build_offer(directory: NodeDirectory, settings: NodeSettings) -> FoundingOffer:
    record = directory.load_pool_record()
    return FoundingOffer(
        record.identity.pool_id,
        settings.node_index,
        settings.node_count,
        hash_message(record.genesis),
        read_record(directory.founding_nonce_path, Digest),
        ensure_node_key(directory),
        _read_accepted_chain(directory),
    )


def accept_founding(directory: NodeDirectory, signed: Signed[Founding]) -> None:
    """Make the chain this node's initial records. Repeating the call with the same founding is harmless."""
    chain = verify_message(signed, directory.load_pool_record().administrator.public_key or "").chain
    TrustRoot.from_confirmed_chain(chain.pool_id, chain)
    if chain.origin is None or read_record(directory.founding_nonce_path, Digest) not in chain.origin.nonces:
        raise RefusalError(Reason.CONFLICT, f"pool {chain.pool_id} was founded without this node's disk")
    if (accepted := _read_accepted_chain(directory)) is None:
        write_initial_records(directory, InitialRecords({CHAIN_KEY: encode_message(chain).decode()}))
    elif accepted != chain:
        raise RefusalError(Reason.CONFLICT, "another command has founded a pool on this node")
    save_trust_chain(directory, chain)


def _create_application(directory: NodeDirectory, settings: NodeSettings) -> web.Application:
    async def handle_request(request: web.Request) -> web.Response:
        message = "this node is starting" if directory.initial_records_path.exists() else WAITING_MESSAGE
        try:
            if request.path == "/health":
                return web.Response(text="alive\n")
            if (request.method, request.path) == ("GET", FOUNDING_PATH):
                return build_reply(build_offer(directory, settings))
            if (request.method, request.path) == ("POST", FOUNDING_PATH):
                accept_founding(directory, decode_message(await request.read(), Signed[Founding]))
                return build_reply(True)
        except RefusalError as error:
            return build_reply(Refusal(error.reason, error.message), HTTPStatus.CONFLICT)
        except (CorruptFileError, OSError) as error:  # The nonce is gone once a store has started.
            message = f"this node takes part in no founding: {error}"
        return build_reply(Refusal(Reason.UNAVAILABLE, message), HTTPStatus.SERVICE_UNAVAILABLE)

    @web.middleware
    async def close_connection(request: web.Request, handler: Handler) -> web.StreamResponse:
        """A connection that is in its TLS handshake outlives the runner, and its client must reach an API worker."""
        (response := await handler(request)).force_close()
        return response

    application = web.Application(middlewares=[close_connection])
    application.on_response_prepare.append(add_release_header)
    application.router.add_route("*", "/{path:.*}", handle_request)
    return application


async def serve_founding(directory: NodeDirectory, settings: NodeSettings) -> None:
    """Run until cancelled. A node without a nonce serves nothing."""
    while not directory.founding_nonce_path.exists():
        await asyncio.Event().wait()
    if not directory.initial_records_path.exists():
        log.warning("waiting_for_founding", advice=WAITING_MESSAGE)
    application = _create_application(directory, settings)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    host, port = settings.api_bind_host, settings.address.api_port
    try:
        ssl_context = directory.create_api_context() if settings.tls else None
        await retry_operation(
            lambda: web.TCPSite(runner, host, port, ssl_context=ssl_context).start(),
            BIND_RETRY_POLICY,
            OSError,
            lambda error, _: log.error("api_port_unavailable", error=str(error)),
        )
        await asyncio.Event().wait()
    finally:
        await runner.cleanup()
