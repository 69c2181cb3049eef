"""The administrator's side of the founding, which precedes the first command."""

import asyncio
import secrets
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import aiohttp
from msgspec import UNSET
from msgspec.structs import replace

from coframe.admin.root_key import create_root_key, found_trust_chain, get_root_key_path
from coframe.client.credentials import Credentials, load_credentials, lock_credentials, save_credentials
from coframe.client.http_session import NETWORK_ERRORS, create_session, describe_network_error
from coframe.client.log_file import LOG_FILE_NAMES
from coframe.client.original_directory import write_claim
from coframe.client.requests import ClientOptions
from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.errors import CoframeError, Reason, RefusalError, UnavailableError
from coframe.protocol.founding import FOUNDING_PATH, Founding, FoundingOffer
from coframe.protocol.members import Member, Role
from coframe.protocol.rounds import Refusal
from coframe.protocol.signatures import Signed
from coframe.protocol.trust import TRUST_PATH, TrustChain, TrustRoot
from coframe.storage.files import lock_file

ADMINISTRATOR_NAME = "admin"
# In the credentials of an earlier release, either file shows that the pool has run.
POOL_EVIDENCE_FILE_NAMES = (LOG_FILE_NAMES[Role.ADMINISTRATOR], ".coframe-checkpoint.json")
REQUEST_TIMEOUT_S = 5.0
RETRY_POLICY = RetryPolicy(0.1)


def may_found_pool(credentials: Credentials) -> bool:
    """`pool init` uses the root's fingerprint as the ID until the founding. Releases before 0.5.0 had no root."""
    identity, directory = credentials.identity, credentials.directory
    if identity.root_fingerprint is not UNSET:
        return identity.root_fingerprint == identity.pool_id
    has_run = directory is None or any((directory / name).exists() for name in POOL_EVIDENCE_FILE_NAMES)
    return credentials.name == ADMINISTRATOR_NAME and not has_run


def create_chain(directory: Path, offers: Sequence[FoundingOffer]) -> TrustChain:
    """Return the chain of a new pool, which certifies the keys in ``offers``."""
    credentials, path = load_credentials(directory), get_root_key_path(directory)
    identity = credentials.identity
    administrator = Member(credentials.name, Role.ADMINISTRATOR, credentials.key.public_key)
    actual = [(offer.directory_id, offer.genesis_hash, offer.node_index, offer.node_count) for offer in offers]
    if actual != [(identity.pool_id, offers[0].genesis_hash, index, len(offers)) for index in range(len(offers))]:
        raise CoframeError(
            f"the nodes at {', '.join(identity.node_urls)} are not nodes 0 to {len(offers) - 1} of the `pool init` "
            f"that wrote {directory}; install each node-I at its own address"
        )
    if identity.root_fingerprint is UNSET and not path.exists():
        create_root_key(path)
    nonces = (identity.pool_id, secrets.token_hex(32), *(offer.nonce for offer in offers))
    node_keys = {offer.node_index: offer.keys for offer in offers}
    chain = found_trust_chain(path, offers[0].genesis_hash, nonces, node_keys, identity.ca_certificate, administrator)
    write_claim(directory, chain.pool_id)
    return chain


def bind_credentials(credentials: Credentials, chain: TrustChain) -> Credentials:
    """Return ``credentials`` with the ID of ``chain``. Raises ``RefusalError`` unless it is of their `pool init`."""
    identity = credentials.identity
    if not chain.has_directory_id(identity.pool_id):
        raise RefusalError(Reason.CONFLICT, f"pool {chain.pool_id} is from another `pool init` than the credentials")
    TrustRoot(chain.pool_id, identity.root_fingerprint or None).adopt_chain(chain)
    identity = replace(identity, pool_id=chain.pool_id, root_fingerprint=chain.list_fingerprints()[0])
    return Credentials(identity, credentials.name, credentials.key)


def sign_founding(credentials: Credentials, chain: TrustChain) -> Signed[Founding]:
    return bind_credentials(credentials, chain).key.sign_message(Founding(chain))


def save_pool_id(directory: Path, chain: TrustChain) -> Credentials:
    """From now on, the credentials in ``directory`` found no pool."""
    with lock_credentials(directory):
        save_credentials(directory, bind_credentials(load_credentials(directory), chain))
    (credentials := load_credentials(directory)).trust_store.adopt_chain(chain)
    return credentials


async def _call_node(session: aiohttp.ClientSession, url: str, reply_type: Any, message: object = None) -> Any:
    """Return None if the node has no such resource."""
    method, body = ("GET", None) if message is None else ("POST", encode_message(message))
    try:
        async with asyncio.timeout(REQUEST_TIMEOUT_S), session.request(method, url, data=body) as response:
            content = await response.read()
    except NETWORK_ERRORS as error:
        raise UnavailableError(f"{url}: {describe_network_error(error)}") from error
    if response.status == 404:
        return None
    if not response.ok:
        cause = f"status {response.status}"
        with suppress(RefusalError):  # A proxy's reply is no ``Refusal``.
            cause = decode_message(content, Refusal).message
        raise UnavailableError(f"{url}: {cause}")
    return decode_message(content, reply_type)


async def _attempt_founding(session: aiohttp.ClientSession, directory: Path) -> None:
    """A node that has a chain decides, so an interrupted founding is completed, by any copy of the credentials."""
    if not may_found_pool(credentials := load_credentials(directory)):
        return
    urls = credentials.identity.node_urls
    requests = (_call_node(session, url + FOUNDING_PATH, FoundingOffer) for url in urls)
    replies = dict(zip(urls, await asyncio.gather(*requests, return_exceptions=True), strict=True))
    offers = {url: reply for url, reply in replies.items() if isinstance(reply, FoundingOffer)}
    errors = [reply for reply in replies.values() if isinstance(reply, BaseException)]
    if serving_urls := [url for url, reply in replies.items() if reply is None]:
        chain = await _call_node(session, serving_urls[0] + TRUST_PATH, TrustChain | None)
        if chain is None or chain.origin is None:  # A pool of an earlier release keeps its ID.
            return
    elif errors:
        causes = "; ".join(getattr(error, "message", str(error)) for error in errors)
        raise UnavailableError(f"a pool's first command needs all of its nodes: {causes}")
    else:
        accepted = (offer.chain for offer in offers.values() if offer.chain is not None)
        chain = next(accepted, None) or create_chain(directory, list(offers.values()))
    founding = sign_founding(credentials, chain)
    for url, offer in offers.items():  # In order, so that node 0 decides between two concurrent commands.
        is_founder = chain.origin is not None and offer.nonce in chain.origin.nonces
        if is_founder and not await _call_node(session, url + FOUNDING_PATH, bool, founding):
            raise UnavailableError(f"{url} has started to serve a pool during the founding")
    save_pool_id(directory, chain)


async def ensure_pool_founded(directory: Path, options: ClientOptions) -> Credentials:
    """Return the credentials in ``directory``. If they name no pool yet, found it or learn its ID from the nodes."""
    credentials = load_credentials(directory)
    if not may_found_pool(credentials):
        return credentials

    async def found_pool() -> Credentials:
        with ExitStack() as stack:
            try:
                stack.enter_context(lock_file(directory, timeout_s=0))
            except TimeoutError as error:
                raise UnavailableError(f"another command is founding the pool of {directory}") from error
            await _attempt_founding(session, directory)
        return load_credentials(directory)

    async with create_session(credentials.identity, options.proxy, options.no_proxy) as session:
        return await retry_operation(found_pool, RETRY_POLICY, UnavailableError, timeout_s=options.retry_timeout_s)
