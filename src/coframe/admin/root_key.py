"""The file with the pool's root key, which only the commands that change the pool's keys read."""

import re
from collections.abc import AsyncIterator, Iterator, Mapping, Sequence
from contextlib import ExitStack, asynccontextmanager, contextmanager
from pathlib import Path

from msgspec.structs import replace

from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.protocol.administration import build_first_anchor
from coframe.protocol.encoding import Digest, Message, hash_message
from coframe.protocol.errors import CoframeError
from coframe.protocol.key_changes import KeySetChange, build_first_chain, build_first_root
from coframe.protocol.members import Member
from coframe.protocol.sealing import PrivateKeys, PublicKeys
from coframe.protocol.trust import REGION_PATTERN, PoolOrigin, RegionName, TrustChain
from coframe.storage.files import lock_file
from coframe.storage.record_file import read_record, write_record

ROOT_KEY_FILE_NAME = "root-key.json"
LOCK_TIMEOUT_S = 60.0
LOCK_RETRY_POLICY = RetryPolicy(0.05)


class RootKeyBusyError(CoframeError):
    """Another command holds the lock of the root key's file."""


class RootKeyRecord(Message, frozen=True):
    seeds: tuple[Digest, ...]  # The root's key, and that of a rotation that the pool has not confirmed.
    # Stored before it is sent, so that an interrupted command is completed and the root signs no second successor.
    chain: TrustChain | None = None
    regions: tuple[RegionName, ...] = ()  # Of the founding nodes.

    def __repr__(self) -> str:
        return "RootKeyRecord(<redacted>)"


class RootKeyFile:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.record = read_record(path, RootKeyRecord, remedy="use another copy of the root key")

    def save_record(self, record: RootKeyRecord) -> None:
        if record != self.record:
            write_record(self.path.resolve(), record)  # A link may point to removable storage.
            self.record = record

    def save_copy(self, root_number: int) -> None:
        write_record(get_root_copy_path(self.path, root_number), self.record)

    def get_first_keys(self) -> PrivateKeys:
        return PrivateKeys(self.record.seeds[0])

    def find_keys(self, chain: TrustChain) -> PrivateKeys:
        """Return the key of the newest root of ``chain``."""
        for keys in map(PrivateKeys, self.record.seeds):
            if keys.public_keys in chain.root.keys:
                return keys
        copy_path = get_root_copy_path(self.path, chain.root.number)
        source = copy_path if copy_path.exists() else "the file that the last `coframe pool rotate-root-key` wrote"
        raise CoframeError(
            f"{self.path} lacks the key of root {chain.root.number} of pool {chain.pool_id[:16]}, whose fingerprint is "
            f"{hash_message(chain.root)}; use {source}"
        )


def get_root_key_path(credentials_directory: Path) -> Path:
    return credentials_directory / ROOT_KEY_FILE_NAME


def get_root_copy_path(path: Path, root_number: int) -> Path:
    """Return where a pool that may be a trial restore keeps the key of a root that it has replaced in ``path``."""
    return path.resolve().with_suffix(f".root-{root_number}.json")


def check_regions(regions: Sequence[str], node_count: int) -> None:
    if len(regions) not in (0, node_count):
        raise CoframeError(f"got {len(regions)} regions, expected one for each of the {node_count} nodes, or none")
    for region in regions:
        if not re.fullmatch(REGION_PATTERN, region):
            raise CoframeError(
                f"the region {region!a} is invalid, expected at most 63 ASCII letters, digits, dots, hyphens and "
                "underscores, the first a letter or digit"
            )
    if len({region.lower() for region in regions}) < len(set(regions)):
        raise CoframeError(f"the regions {sorted(set(regions))} have names that differ only in letter case")


def read_root_key(path: Path) -> RootKeyFile | None:
    return RootKeyFile(path) if path.exists() else None


def create_root_key(path: Path, regions: Sequence[str] = ()) -> str:
    """Return the fingerprint of the first root."""
    write_record(path, RootKeyRecord(((keys := PrivateKeys.generate()).seed,), regions=tuple(regions)))
    return hash_message(build_first_root(keys).message)


@contextmanager
def open_root_key(path: Path) -> Iterator[RootKeyFile]:
    """Two commands that write the file concurrently could lose the only copy of a new root key."""
    if not path.is_file():
        raise CoframeError(f"this command needs the pool's root key, but {path} is missing; give it with --root-key")
    with ExitStack() as stack:
        try:
            stack.enter_context(lock_file(path.resolve().with_name(f".coframe-{path.name}.lock"), timeout_s=0))
        except TimeoutError as error:
            raise RootKeyBusyError(f"another command is using {path}; repeat this one when it has ended") from error
        yield RootKeyFile(path)


@asynccontextmanager
async def wait_for_root_key(path: Path) -> AsyncIterator[RootKeyFile]:
    """Like ``open_root_key``, but wait up to ``LOCK_TIMEOUT_S`` for the lock: `cluster up` takes it by itself too."""

    async def open_file() -> RootKeyFile:
        return stack.enter_context(open_root_key(path))

    with ExitStack() as stack:
        yield await retry_operation(open_file, LOCK_RETRY_POLICY, RootKeyBusyError, timeout_s=LOCK_TIMEOUT_S)


def found_trust_chain(
    path: Path,
    genesis_hash: str,
    nonces: Sequence[str],
    node_keys: Mapping[int, PublicKeys],
    api_authority: str | None,
    administrator: Member,
) -> TrustChain:
    """Return the first chain of a new pool, which certifies ``node_keys``. Equal arguments give the same chain."""
    with open_root_key(path) as file:
        root = build_first_root(keys := file.get_first_keys())
        origin = PoolOrigin(hash_message(root.message), genesis_hash, tuple(nonces))
        if (chain := file.record.chain) is None or chain.origin != origin:
            regions, anchor_hash = dict(enumerate(file.record.regions)), hash_message(build_first_anchor(administrator))
            change = KeySetChange(node_keys, regions, api_authority=api_authority, anchor_hash=anchor_hash)
            file.save_record(replace(file.record, chain=(chain := build_first_chain(origin, root, keys, change))))
        return chain
