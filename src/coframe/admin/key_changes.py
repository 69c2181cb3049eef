"""Changes the keys of a running pool with its root key. Each function may be repeated after an interruption."""

import asyncio
import secrets
import time
from collections.abc import AsyncIterator, Callable, Collection, Mapping
from contextlib import asynccontextmanager
from dataclasses import replace
from pathlib import Path

import msgspec

from coframe.admin.retired_certificates import compute_current_cutoff, read_cutoffs
from coframe.admin.root_key import RootKeyFile, RootKeyRecord, create_root_key, wait_for_root_key
from coframe.client.credentials import confirm_root
from coframe.client.log_file import LogFile
from coframe.client.original_directory import require_original
from coframe.client.transport import PoolClient
from coframe.protocol.administration import ADOPTIONS_PATH, Adoption, ChangeProof, hash_members
from coframe.protocol.encoding import encode_message, hash_message
from coframe.protocol.errors import CoframeError, IntegrityError, UnavailableError
from coframe.protocol.key_changes import (
    FIRST_ROOT_PATH,
    KEY_REQUESTS_PATH,
    KEYS_PATH,
    KeyRequest,
    KeySetChange,
    KeyStatus,
    build_first_chain,
    build_first_root,
    build_next_chain,
    is_competing_chain,
    is_forked_chain,
    merge_chains,
)
from coframe.protocol.key_offers import is_offer_authentic, is_offer_retired, merge_cutoffs
from coframe.protocol.members import Role
from coframe.protocol.sealing import PrivateKeys, PublicKeys
from coframe.protocol.signatures import Signed, Signer, merge_signatures
from coframe.protocol.trust import (
    MAX_CHAIN_SIZE,
    MAX_ROOT_COUNT,
    TRUST_PATH,
    Checkpoint,
    RootStatement,
    TrustChain,
    TrustRoot,
)
from coframe.replay.pool_history import fetch_discontinuities

OFFER_TIMEOUT_S = 15.0
CHECKPOINT_TIMEOUT_S = 60.0
POLL_INTERVAL_S = 0.05


async def fetch_key_status(client: PoolClient) -> KeyStatus:
    """Return the status without the offers that their nodes have not signed. Without TLS, nothing proves that."""
    status = await client.request("GET", KEYS_PATH, KeyStatus)
    client.credentials.trust_store.adopt_chain(status.chain)
    chain = client.trust_root.chain
    authority = chain.key_set.message.api_authority if chain else client.credentials.identity.ca_certificate
    offers = tuple(item for item in status.pending_offers if authority is None or is_offer_authentic(item, authority))
    return msgspec.structs.replace(status, pending_offers=offers)


async def request_node_keys(client: PoolClient, node_indices: Collection[int]) -> str:
    """Make each node generate a key, now or when it next runs. Return the request's ID."""
    request = KeyRequest(secrets.token_hex(32), tuple(node_indices))
    await client.request("POST", KEY_REQUESTS_PATH, object, request)
    return request.request_id


def omit_retired_offers(status: KeyStatus, cutoffs: Mapping[str, int]) -> KeyStatus:
    if status.chain is None or status.chain.key_set.message.api_authority is None:  # No certificate was verified.
        return status
    offers = tuple(offer for offer in status.pending_offers if not is_offer_retired(offer, cutoffs))
    return msgspec.structs.replace(status, pending_offers=offers)


async def _collect_new_keys(
    client: PoolClient, node_indices: Collection[int], cutoffs: Mapping[str, int]
) -> dict[int, PublicKeys]:
    """Return the keys that the nodes generate within ``OFFER_TIMEOUT_S``. No earlier copy of a disk has them."""
    request_id, deadline = await request_node_keys(client, node_indices), time.monotonic() + OFFER_TIMEOUT_S
    while True:
        offers = omit_retired_offers(await fetch_key_status(client), cutoffs).offers
        keys = {index: offer.keys for index, offer in offers.items() if offer.request_id == request_id}
        if keys.keys() >= set(node_indices) or time.monotonic() >= deadline:
            return keys
        await asyncio.sleep(POLL_INTERVAL_S)


async def _sign_first_root(client: PoolClient, root: RootStatement) -> Signed[RootStatement]:
    return await client.request("POST", FIRST_ROOT_PATH, Signed[RootStatement], root)


def _check_chain_limits(chain: TrustChain) -> None:
    """Every later command would send a stored chain that the nodes refuse, and fail."""
    if (size := len(encode_message(chain))) > MAX_CHAIN_SIZE or len(chain.roots) > MAX_ROOT_COUNT:
        raise CoframeError(
            f"the trust chain would have {size:,} bytes and {len(chain.roots)} roots, so no key was changed; the "
            f"limits are {MAX_CHAIN_SIZE:,} bytes and {MAX_ROOT_COUNT} roots"
        )


def needs_checkpoint(chain: TrustChain) -> bool:
    return chain.key_set.message.region_threshold > 1 and not chain.key_set.message.checkpoint


async def _fetch_checkpoint(client: PoolClient) -> Checkpoint:
    """Wait until the newest revision is final, since the nodes serve no other."""
    status = await client.get_round()
    if status.record is None:
        return Checkpoint(0, hash_message((await client.list_revisions(0, 1))[0].message), None)
    record = status.record.message
    if status.phase != "ended":
        return Checkpoint(record.parent_revision, record.parent_hash, hash_message(record))
    while not (results := await client.list_results(record.round_number, 1)):
        await asyncio.sleep(POLL_INTERVAL_S)
    return Checkpoint(results[0].message.head_revision, results[0].message.head_hash, hash_message(record))


class RootSession:
    """``chain`` is the pool's. The root key's file has it too, or a later one of a restored copy of the pool."""

    def __init__(self, client: PoolClient, file: RootKeyFile, status: KeyStatus, chain: TrustChain) -> None:
        self._client, self._file = client, file
        self.status, self.chain = status, chain
        self.root_keys = file.find_keys(chain)

    @property
    def may_lack_key_set(self) -> bool:
        """Whether the root key's file has a later key set, which a member may still send to the recovering pool."""
        stored = self._file.record.chain
        return self.status.is_recovering and stored is not None and stored.trust_version > self.chain.trust_version

    def read_cutoffs(self) -> tuple[dict[str, int], dict[str, int]]:
        """Return the ``certificate_cutoffs`` and the ``removal_cutoffs`` from which the next key set starts."""
        stored = self.root_keys.unseal_secrets(self.chain.key_set.message.sealed_secrets)
        local_cutoffs = read_cutoffs(self._client.credentials.directory)
        return merge_cutoffs(stored.certificate_cutoffs or {}, local_cutoffs), stored.removal_cutoffs or {}

    def _add_cutoffs(self, change: KeySetChange) -> KeySetChange:
        if change.api_authority is not None:  # The previous authority's certificates no longer verify.
            return replace(change, certificate_cutoffs={}, removal_cutoffs={})
        (certificate_cutoffs, removal_cutoffs), count = self.read_cutoffs(), len(self.chain.key_set.message.nodes)
        removed = {
            str(index): max(compute_current_cutoff(), certificate_cutoffs.get(str(index), 0) + 1)
            for index in range(change.node_count or count, count)
        }
        kept = removal_cutoffs if change.removal_cutoffs is None else change.removal_cutoffs
        return replace(change, certificate_cutoffs=certificate_cutoffs, removal_cutoffs=merge_cutoffs(kept, removed))

    async def apply_change(self, change: KeySetChange, rotates_root: bool = False) -> TrustChain:
        next_keys = PrivateKeys.generate() if rotates_root else None
        revoked_offers = {
            index: offer.keys
            for index, offer in self.status.offers.items()
            if index >= self.status.node_count or change.node_keys.get(index, offer.keys) is None
        }
        change = replace(
            self._add_cutoffs(change),
            revoked_offers=revoked_offers,
            is_recovering=self.status.is_recovering,
            is_previous_unlogged=self.status.is_recovering and not self._has_logged_key_set(),
            min_number=max(change.min_number, (self._file.record.chain or self.chain).key_set.message.number + 1),
        )
        return await self._send_chain(build_next_chain(self.chain, self.root_keys, change, next_keys), next_keys)

    def _has_logged_key_set(self) -> bool:
        """Otherwise the keys that ``chain`` has revoked may have signed the sites' logs.

        Its command may have been interrupted, or have left too few regions to sign another head.
        """
        directory, key_set = self._client.credentials.directory, self.chain.key_set.message
        entries = LogFile(directory, Role.ADMINISTRATOR).read_log().entries if directory else ()
        if entries and entries[-1].key_version >= key_set.data_key_version:
            return True
        revoked_keys = {key for key, item in key_set.revoked_keys.items() if item.key_set_number == key_set.number}
        if directory and not revoked_keys <= set(key_set.recovery_keys):  # A copy's log can precede the revocation.
            require_original(directory, self._client.credentials.identity, is_storing=False)
        return False

    async def merge_member_chains(self) -> None:
        """Continue each key set that a member holds, and that the root key's file lacked when it signed ``chain``."""
        for other in sorted(self.status.member_chains, key=lambda item: item.trust_version):
            if other.root == self.chain.root:
                TrustRoot.from_confirmed_chain(self.chain.pool_id, other)
                if is_forked_chain(self.chain, other, self.root_keys):
                    await self._send_chain(merge_chains(self.chain, other, self.root_keys))
                    self.status = await fetch_key_status(self._client)

    async def supersede_late_chains(self) -> None:
        """Sign a key set that the holders of those chains accept. The confirmed log needs nothing from them."""
        for other in self.status.late_chains:
            if other.root == self.chain.root and is_competing_chain(self.chain, other):
                TrustRoot.from_confirmed_chain(self.chain.pool_id, other)
                await self.apply_change(KeySetChange(min_number=other.key_set.message.number + 1))
                self.status = await fetch_key_status(self._client)

    async def _send_chain(self, chain: TrustChain, next_keys: PrivateKeys | None = None) -> TrustChain:
        _check_chain_limits(chain)
        seeds = (self.root_keys.seed, next_keys.seed) if next_keys else (self.root_keys.seed,)
        self._file.save_record(RootKeyRecord(seeds, chain))
        await self._client.request("PUT", TRUST_PATH, object, chain)
        self.confirm_chain(chain)
        return chain

    def save_root_copy(self) -> None:
        self._file.save_copy(self.chain.root.number)

    def confirm_chain(self, chain: TrustChain) -> None:
        """Record that the pool has ``chain``, and delete any other root key."""
        self.chain, self.root_keys = chain, self._file.find_keys(chain)
        if (stored := self._file.record.chain) is None or stored.trust_version <= chain.trust_version:
            self._file.save_record(RootKeyRecord((self.root_keys.seed,), chain))
        self._client.credentials.trust_store.adopt_chain(chain)

    async def sign_checkpoint(self) -> None:
        """After a rise of the threshold, vouch for the history that one region has signed. A later session retries."""
        if needs_checkpoint(self.chain) and not self.status.is_recovering:
            try:
                async with asyncio.timeout(CHECKPOINT_TIMEOUT_S):
                    # Once the chain has its log entry, no write with one region's signature can commit.
                    await self._client.request("PUT", TRUST_PATH, object, self.chain)
                    checkpoint = await _fetch_checkpoint(self._client)
            except (TimeoutError, UnavailableError):
                return
            await self.adopt_state(KeySetChange(checkpoint=checkpoint))

    async def adopt_state(self, change: KeySetChange, check_state: Callable[[ChangeProof], None] | None = None) -> None:
        """Vouch for the members and settings that one node reports, unless ``check_state`` raises.

        No round opens between the request and the key set.
        """
        adoption = Adoption(self.chain.trust_version, secrets.token_hex(32))
        signed = Signer(self.root_keys.signing_key).sign_message(adoption)
        proof = await self._client.request("POST", ADOPTIONS_PATH, ChangeProof, signed)
        if (proof.anchor.request_hash, proof.anchor.members_hash) != (
            adoption.request_hash,
            hash_members(proof.members),
        ):
            raise IntegrityError("the node's anchor is of another request, or of other members than it lists")
        if check_state is not None:
            check_state(proof)
        self.status = await fetch_key_status(self._client)
        await self.apply_change(replace(change, anchor_hash=hash_message(proof.anchor)))

    def check_node_indices(self, node_indices: Collection[int]) -> None:
        if unknown := sorted(index for index in node_indices if index >= self.status.node_count):
            raise CoframeError(f"the pool has no nodes {unknown}; its indices are 0 to {self.status.node_count - 1}")


def _is_chain_of_other_nodes(chain: TrustChain, status: KeyStatus) -> bool:
    """Return whether ``chain`` certifies a key that no node has, as that of a trial restore does.

    If a recovering pool's disks are only older than ``chain``, the members send it. So it is needed only if the pool
    may be unable to resume without new certificates.
    """
    if status.chain is None:
        return False
    if status.is_recovering and 2 * len(status.list_uncertified_nodes()) >= status.node_count:
        return False
    known_keys = {node.keys for node in status.chain.key_set.message.nodes} | {
        offer.keys for offer in status.pending_offers
    }
    return any(node.keys and node.keys not in known_keys for node in chain.key_set.message.nodes)


@asynccontextmanager
async def open_root_session(client: PoolClient, root_key_path: Path) -> AsyncIterator[RootSession]:
    """First sends the newest chain that the pool lacks: that of an interrupted command, or one lost in a rollback."""
    async with wait_for_root_key(root_key_path) as file:
        if (stored := file.record.chain) is not None and stored.pool_id != (pool_id := client.trust_root.pool_id):
            raise CoframeError(f"{root_key_path} is the root key of pool {stored.pool_id}, expected pool {pool_id}")
        if stored is not None and stored.origin is None and client.trust_root.fingerprint is None:
            confirm_root(client.credentials, stored, stored.list_fingerprints()[0])
        status = await fetch_key_status(client)
        if stored is not None and _is_chain_of_other_nodes(stored, status):
            stored = None
        candidates = filter(None, (status.chain, client.trust_root.chain, stored))
        if (chain := max(candidates, key=lambda item: item.trust_version, default=None)) is None:
            raise CoframeError("the pool has no root key yet; run `coframe pool upgrade`")
        own_chain = status.chain
        if status.is_recovering and own_chain and own_chain.root == chain.root and is_competing_chain(own_chain, chain):
            status, chain = msgspec.structs.replace(status, member_chains=(*status.member_chains, chain)), own_chain
        session = RootSession(client, file, status, chain)
        if chain != status.chain:
            await client.request("PUT", TRUST_PATH, object, chain)
            session.status = await fetch_key_status(client)
        session.confirm_chain(chain)
        await session.merge_member_chains()
        await session.supersede_late_chains()
        yield session
        await session.sign_checkpoint()


async def rotate_node_keys(client: PoolClient, root_key_path: Path, node_indices: Collection[int] = ()) -> TrustChain:
    """Certify a new key of each of ``node_indices``, by default of every node, and revoke the previous ones."""
    async with open_root_session(client, root_key_path) as session:
        session.check_node_indices(indices := set(node_indices or range(session.status.node_count)))
        keys = await _collect_new_keys(client, indices, merge_cutoffs(*session.read_cutoffs()))
        if missing := sorted(indices - keys.keys()):
            raise CoframeError(
                f"nodes {missing} generated no key within {OFFER_TIMEOUT_S:g} s, so no key was changed. Start them, "
                "with keys/ from `rotate-certificates` if they were removed or replaced, or with their keys/ from the "
                "pool directory if they have missed `rotate-api-authority`. Or name the "
                "other nodes with --node, and revoke a lost node's key with `coframe pool revoke-node-key`"
            )
        return await session.apply_change(KeySetChange(keys))


async def revoke_node_keys(client: PoolClient, root_key_path: Path, node_indices: Collection[int]) -> TrustChain:
    async with open_root_session(client, root_key_path) as session:
        session.check_node_indices(node_indices)
        others = set(range(session.status.node_count)).difference(node_indices)
        if not any(map(session.chain.key_set.message.get_node_keys, others)):
            raise CoframeError("no other node could sign afterward; use `coframe pool rotate-node-key` instead")
        return await session.apply_change(KeySetChange(dict.fromkeys(node_indices)))


async def rotate_root_key(client: PoolClient, root_key_path: Path) -> TrustChain:
    async with open_root_session(client, root_key_path) as session:
        if session.status.is_recovering and session.chain.key_set.message.region_threshold > 1:
            raise CoframeError(
                "the pool is recovering, and may yet apply a request of this root, so no key was changed; run "
                "`coframe pool reconcile` first"
            )
        key_set, public_key = session.chain.key_set.message, session.root_keys.public_keys.signing_key
        earlier_signatures = session.root_keys.unseal_secrets(key_set.sealed_secrets).root_request_signatures or ()
        requests = [
            request
            for request in session.status.root_requests
            if request.public_key == public_key or request.signature in earlier_signatures
        ]
        for request in requests:  # One node has reported them.
            request.verify(key_set.pool)
        if await fetch_discontinuities(client):  # A trial restore has one, and may share the original pool's file.
            session.save_root_copy()
        change = KeySetChange(root_request_signatures=tuple(request.signature for request in requests))
        return await session.apply_change(change, rotates_root=True)


async def rotate_data_key(client: PoolClient, root_key_path: Path) -> TrustChain:
    async with open_root_session(client, root_key_path) as session:
        return await session.apply_change(KeySetChange())


async def create_region_keys(client: PoolClient, root_key_path: Path) -> None:
    """Sign a key set if the newest has no region keys, as one that 0.5.0 has built."""
    async with open_root_session(client, root_key_path) as session:
        stored = session.root_keys.unseal_secrets(session.chain.key_set.message.sealed_secrets)
        if not (stored.region_keys and stored.region_keys[-1]):
            await session.apply_change(KeySetChange())


async def create_first_root(client: PoolClient, root_key_path: Path) -> KeyStatus:
    """Give a pool whose nodes share one key a root, and each running node its own key. The pool keeps its ID."""
    if not root_key_path.exists():
        if (status := await fetch_key_status(client)).chain is not None:
            return status
        create_root_key(root_key_path)
    async with wait_for_root_key(root_key_path) as file:
        if (chain := file.record.chain) is None and (status := await fetch_key_status(client)).chain is None:
            root = build_first_root(keys := file.get_first_keys())
            root = merge_signatures([root, await _sign_first_root(client, root.message)])
            if not (node_keys := await _collect_new_keys(client, range(status.node_count), {})):
                raise CoframeError(f"no node generated a key within {OFFER_TIMEOUT_S:g} s; see the nodes' logs")
            identity = client.credentials.identity
            change = KeySetChange(
                node_keys,
                node_count=status.node_count,
                api_authority=identity.ca_certificate,
                is_recovering=status.is_recovering,
            )
            chain = build_first_chain(identity.pool_id, root, keys, change)
            file.save_record(msgspec.structs.replace(file.record, chain=chain))
    async with open_root_session(client, root_key_path) as session:
        return session.status
