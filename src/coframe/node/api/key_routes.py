"""Endpoints for the trust chain, and those through which the holder of the root key gets new keys from the nodes."""

from contextlib import suppress

from aiohttp import web
from msgspec.structs import replace

from coframe.node.api.calls import ADMINISTRATOR_ROLE, ANY_ROLE, ANY_STATE, STATUS_READER_ROLES, Call, Route
from coframe.node.api.context import ApiContext
from coframe.node.api.log_routes import may_lack_log
from coframe.node.http_buffers import build_reply
from coframe.node.keys.member_chains import LATE_CHAIN_NOTICE, would_lose_log
from coframe.node.recovery.entry_content import attribute_entries
from coframe.node.recovery.start import begin_recovery
from coframe.node.state.change_records import CHANGE_PREFIX, decode_changes
from coframe.node.state.ledger import LOGGED_TRUST_VERSION_KEY
from coframe.node.state.node_set import fetch_node_set
from coframe.protocol.authorization import SignedRequest
from coframe.protocol.encoding import encode_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.events import describe_key_change
from coframe.protocol.key_changes import FIRST_ROOT_PATH, KEY_REQUESTS_PATH, KEYS_PATH, KeyRequest, KeyStatus
from coframe.protocol.members import Member, Role
from coframe.protocol.nodes import NODE_COUNTS
from coframe.protocol.signatures import Signed
from coframe.protocol.trust import MAX_CHAIN_SIZE, TRUST_PATH, RootStatement, TrustChain, UnconfirmedRootError


async def get_chain(context: ApiContext, _: web.Request) -> web.Response:
    """It needs no authentication, whose signature covers the pool's ID, and so it reads only this process's copy."""
    return build_reply(context.runtime.keys.trust_root.chain)


async def put_chain(call: Call, member: Member | None) -> None:
    """The root's signatures authorize the change. Any member may bring a chain to a pool that has lost it."""
    chain, runtime = await call.read_message(TrustChain, MAX_CHAIN_SIZE), call.context.runtime
    was_certified = runtime.keys.is_certified
    is_administrator = member is not None and member.role is Role.ADMINISTRATOR
    member_chains, log = call.context.member_chains, call.context.ledger.log
    # Such a chain lacks the data key of the nodes' own entries, which no recovery could then decrypt. The root key can
    # merge it, unless it has a later root.
    own_chain = runtime.keys.trust_root.chain
    has_same_root = own_chain is not None and chain.root == own_chain.root
    is_competing = member_chains.is_competing(chain)
    if is_competing and (has_same_root or would_lose_log(await log.refresh(), chain)):
        await member_chains.record_chain(chain, call.public_key)
        raise RefusalError(Reason.CONFLICT, LATE_CHAIN_NOTICE)
    try:
        await runtime.key_store.adopt_chain(chain, is_confirmed=is_administrator)
    except UnconfirmedRootError as error:
        message = "only an administrator can give the pool its first chain, with `coframe pool upgrade` or `reconcile`"
        raise RefusalError(Reason.CONFLICT, message) from error
    if is_competing:  # Its first entry replaces those that are now unreadable.
        await begin_recovery(runtime.metadata)
    if may_lack_log(log.state):
        await member_chains.record_chain(chain, call.public_key)
    if runtime.keys.trust_root.chain != chain:
        message = (
            f"the pool's chain has the root and key set numbers {runtime.keys.trust_root.trust_version}, and this one "
            f"{chain.trust_version}; another command has changed the keys"
        )
        raise RefusalError(Reason.CONFLICT, message)
    # A node that has just lost its key cannot encrypt the entry. Its error makes the caller ask another node.
    if was_certified or runtime.keys.is_certified:
        # Any other member has only brought a chain that the root signed earlier.
        with attribute_entries(member.name if member is not None and is_administrator else None):
            await _log_change(call.context, chain)


async def _log_change(context: ApiContext, chain: TrustChain) -> None:
    """Append one entry for each chain. Its signature makes every witness fetch the chain at once."""
    logged, version = await context.runtime.metadata.get(LOGGED_TRUST_VERSION_KEY), encode_message(chain.trust_version)
    if logged != version:
        expected, puts = {LOGGED_TRUST_VERSION_KEY: logged}, {LOGGED_TRUST_VERSION_KEY: version}
        events = [describe_key_change(chain)]
        await context.ledger.log.transact(
            expected, puts, event="keys_changed", events=events, is_allowed_in_recovery=True
        )


async def get_key_status(call: Call, member: Member | None) -> KeyStatus:
    runtime = call.context.runtime
    await runtime.key_store.refresh_keys()
    node_set = await fetch_node_set(runtime.metadata)
    status = await runtime.key_store.read_status(len(node_set.target) if node_set else runtime.settings.node_count)
    state = await call.context.ledger.log.refresh()
    if may_lack_log(state):
        status = replace(status, member_chains=await call.context.member_chains.list_chains())
    else:
        status = replace(status, late_chains=await call.context.member_chains.list_competing_chains())
    requests: tuple[SignedRequest, ...] = ()
    if member is not None and member.role is Role.ADMINISTRATOR and status.chain is not None:
        with suppress(RefusalError):  # The opening reports a malformed record.
            changes, root_keys = (
                decode_changes(await runtime.metadata.get_prefix(CHANGE_PREFIX)),
                status.chain.list_root_keys(),
            )
            requests = tuple(item.request for item in changes.values() if item.request.public_key in root_keys)
    return replace(status, is_recovering=not state.is_serving, root_requests=requests)


async def request_keys(call: Call, _: Member) -> None:
    request = await call.read_message(KeyRequest)
    if any(index >= max(NODE_COUNTS) for index in request.node_indices):
        message = f"node_indices is {list(request.node_indices)}, expected indices below {max(NODE_COUNTS)}"
        raise RefusalError(Reason.MALFORMED_REQUEST, message)
    await call.context.runtime.key_store.request_keys(request)


async def sign_first_root(call: Call, _: Member) -> Signed[RootStatement]:
    return await call.context.runtime.key_store.sign_first_root(await call.read_message(RootStatement))


def _require_recovery(call: Call) -> None:
    """Old disks may know the current administrator only from a log that they need a certified key to read."""
    if call.context.ledger.log.state.is_serving:
        raise RefusalError(Reason.UNAUTHENTICATED, f"key {call.public_key} is not enrolled, or was revoked or replaced")


async def put_chain_in_recovery(call: Call) -> None:
    if not call.context.member_chains.may_have_forked(call.context.ledger.log.state):
        _require_recovery(call)
    async with call.context.recovery_uploads.admit_upload(call.public_key, call.request.content_length or 0, False):
        await put_chain(call, None)


async def get_key_status_in_recovery(call: Call) -> KeyStatus:
    """The status has only public keys."""
    _require_recovery(call)
    return await get_key_status(call, None)


ROUTES = [
    Route("PUT", TRUST_PATH, ANY_ROLE, put_chain, ANY_STATE, unenrolled_handler=put_chain_in_recovery),
    Route(
        "GET", KEYS_PATH, STATUS_READER_ROLES, get_key_status, ANY_STATE, unenrolled_handler=get_key_status_in_recovery
    ),
    Route("POST", KEY_REQUESTS_PATH, ADMINISTRATOR_ROLE, request_keys, ANY_STATE),
    Route("POST", FIRST_ROOT_PATH, ADMINISTRATOR_ROLE, sign_first_root),
]
