"""Keeps a process's keys, the node's key files and the pool's key records in step."""

import asyncio
from collections.abc import AsyncIterator, Mapping
from contextlib import aclosing, asynccontextmanager
from dataclasses import replace

import structlog

from coframe.concurrency.tasks import run_until_first
from coframe.node.keys.key_files import install_api_key_pair, read_trust_chain, save_trust_chain, update_node_keys
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.node_directory import NodeDirectory, reload_key_pairs
from coframe.node.recovery.start import begin_recovery
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.errors import CoframeError, IntegrityError, Reason, RefusalError
from coframe.protocol.key_changes import KeyRequest, KeyStatus
from coframe.protocol.key_offers import KeyOffer, sign_offer
from coframe.protocol.sealing import PrivateKeys
from coframe.protocol.signatures import Signed, Signer
from coframe.protocol.trust import RootStatement, TrustChain, TrustRoot, require_bare_envelope
from coframe.storage.metadata import MetadataStore

KEY_PREFIX = "keys/"
CHAIN_KEY = "keys/trust"
REQUEST_PREFIX = "keys/requests/"
OFFER_PREFIX = "keys/offers/"
RETRY_DELAY_S = 1.0

logger = structlog.get_logger()


def _decode_chain(value: bytes | None) -> TrustChain | None:
    return None if value is None else decode_message(value, TrustChain)


def _decode_offers(records: Mapping[str, bytes]) -> tuple[KeyOffer, ...]:
    return tuple(decode_message(value, KeyOffer) for key, value in records.items() if key.startswith(OFFER_PREFIX))


def _omit_known_keys(offers: tuple[KeyOffer, ...], chain: TrustChain) -> tuple[KeyOffer, ...]:
    known_keys = chain.key_set.message.list_known_keys()
    return tuple(offer for offer in offers if offer.keys.signing_key not in known_keys)


class KeyStore:
    """The newest chain wins wherever it is stored, so the records are no part of the pool log's replay."""

    def __init__(self, directory: NodeDirectory, node_index: int, metadata: MetadataStore, keys: NodeKeys) -> None:
        self._directory, self._node_index, self._metadata, self.keys = directory, node_index, metadata, keys
        self._lock = asyncio.Lock()
        self._has_unwritten_files = asyncio.Event()
        self._certified: PrivateKeys | None = None  # As of the last read of the key files.

    async def run(self) -> None:
        await run_until_first(self._follow_records(), self._retry_file_writes())

    async def _retry_file_writes(self) -> None:
        """Clients trust only a rotated authority, so a node that had a full disk must still install its key pair."""
        while True:
            await self._has_unwritten_files.wait()
            await asyncio.sleep(RETRY_DELAY_S)
            self._has_unwritten_files.clear()
            try:
                await self.refresh_keys()
            except (CoframeError, OSError):
                self._has_unwritten_files.set()

    async def _follow_records(self) -> None:
        while True:
            try:
                async with aclosing(self._metadata.watch(KEY_PREFIX)) as events:
                    async for _ in events:
                        await self.refresh_keys()
            except (CoframeError, OSError) as error:
                logger.warning("key_refresh_failed", error=str(error))
            await asyncio.sleep(RETRY_DELAY_S)

    async def refresh_keys(self) -> dict[str, bytes]:
        """Adopt the stored chain or replace an older one, and answer a request for a key. Return the records."""
        async with self._lock:
            while True:
                records = await self._metadata.get_prefix(KEY_PREFIX)
                stored = TrustRoot.from_confirmed_chain(
                    self.keys.trust_root.pool_id, _decode_chain(records.get(CHAIN_KEY))
                )
                newest = max(stored, self.keys.trust_root, key=lambda item: item.trust_version)
                request_id = records.get(request_key := f"{REQUEST_PREFIX}{self._node_index}")
                offer = await self.apply_chain(newest, request_id.decode() if request_id else None)
                puts = {} if newest is stored else {CHAIN_KEY: encode_message(newest.chain)}
                if offer and offer.remove_signature() not in map(KeyOffer.remove_signature, _decode_offers(records)):
                    puts[f"{OFFER_PREFIX}{self._node_index}"] = encode_message(offer)
                if not puts:
                    return records
                await self._metadata.transact({key: records.get(key) for key in (request_key, *puts)}, puts)

    async def apply_chain(self, trust_root: TrustRoot, request_id: str | None) -> KeyOffer | None:
        key_set = trust_root.chain.key_set.message if trust_root.chain else None
        try:
            local = await asyncio.to_thread(update_node_keys, self._directory, self._node_index, key_set, request_id)
        except OSError:
            if key_set is not None:  # The chain's revocations apply also while the key files are unreadable.
                is_kept = self._certified and self._certified.public_keys == key_set.get_node_keys(self._node_index)
                self.keys.adopt_keys(trust_root, self._certified if is_kept else None)
            raise
        self._certified = local.certified
        if trust_root.chain is not None:
            secrets = self.keys.adopt_keys(trust_root, local.certified)
            try:
                await asyncio.to_thread(save_trust_chain, self._directory, trust_root.chain)
                if secrets and (key_pair := secrets.api_key_pairs.get(str(self._node_index))):
                    await asyncio.to_thread(install_api_key_pair, self._directory, key_pair)
                    await reload_key_pairs()
            except OSError as error:
                logger.warning("key_file_not_written", error=str(error))
                self._has_unwritten_files.set()
        try:
            return local.offer and sign_offer(local.offer, self._directory.api_key_pair_path.read_bytes())
        except (IntegrityError, OSError) as error:
            logger.warning("key_not_offered", error=str(error))
            return None

    async def adopt_chain(self, chain: TrustChain, is_confirmed: bool) -> None:
        """Verify and store ``chain``, unless the pool's is not older. A first chain needs ``is_confirmed``."""
        require_bare_envelope(chain, chain.strip_envelopes())
        while chain.trust_version > self.keys.trust_root.trust_version:
            records = await self.refresh_keys()
            current = self.keys.trust_root
            if current.chain is None and is_confirmed:
                current = replace(current, fingerprint=chain.list_fingerprints()[0])
            if current.adopt_chain(chain) is current:
                return
            offers = _decode_offers(records)
            if current.chain is None and _omit_known_keys(offers, chain) == offers:
                # These disks have offered none of the chain's keys, so they are from before the upgrade.
                await begin_recovery(self._metadata)
            await self._metadata.transact({CHAIN_KEY: records.get(CHAIN_KEY)}, {CHAIN_KEY: encode_message(chain)})
            await self.refresh_keys()

    async def sign_first_root(self, root: RootStatement) -> Signed[RootStatement]:
        """Sign ``root`` with the key that the nodes share."""
        await self.refresh_keys()
        if self.keys.shared_key is None or self.keys.trust_root.chain is not None:
            raise RefusalError(Reason.CONFLICT, "the pool already has a root key")
        return Signer(self.keys.shared_key).sign_message(root)

    async def request_keys(self, request: KeyRequest) -> None:
        puts = {f"{REQUEST_PREFIX}{index}": request.request_id.encode() for index in request.node_indices}
        await self._metadata.transact({}, puts)

    async def read_status(self, node_count: int) -> KeyStatus:
        offers, chain = _decode_offers(await self._metadata.get_prefix(OFFER_PREFIX)), self.keys.trust_root.chain
        return KeyStatus(chain, _omit_known_keys(offers, chain) if chain else offers, node_count)


@asynccontextmanager
async def open_key_store(directory: NodeDirectory, node_index: int, metadata: MetadataStore) -> AsyncIterator[KeyStore]:
    """Keep the store's ``keys`` current while the context is open. An error that ends the updates is raised from it."""
    chain = read_trust_chain(directory) or _decode_chain(await metadata.get(CHAIN_KEY))
    directory_id = directory.load_pool_record().identity.pool_id
    if chain is not None and not chain.has_directory_id(directory_id):
        raise CoframeError(
            f"the trust chain is of pool {chain.pool_id}, which {directory.pool_record_path} does not name"
        )
    pool_id, shared_key = chain.pool_id if chain else directory_id, directory.load_secrets().get_shared_key()
    keys = NodeKeys(shared_key if pool_id == directory_id else None, pool_id)
    store = KeyStore(directory, node_index, metadata, keys)
    await store.apply_chain(TrustRoot.from_confirmed_chain(pool_id, chain), None)
    task, owner = asyncio.create_task(store.run()), asyncio.current_task()

    def cancel_owner(_: object) -> None:
        if owner is not None:
            owner.cancel()

    task.add_done_callback(
        cancel_owner
    )  # Otherwise the process would serve on, and accept keys that are revoked later.
    try:
        yield store
    finally:
        task.remove_done_callback(cancel_owner)
        task.cancel()
        await asyncio.wait([task])
        if not task.cancelled():
            task.result()
