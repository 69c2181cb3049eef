"""Configuration of a node's blob store."""

import re
from dataclasses import dataclass, field
from enum import StrEnum
from ssl import SSLContext

import msgspec

from coframe.protocol.encoding import Count, Message, PositiveCount


class Redundancy(StrEnum):
    """How payloads and audit answers are stored. ``journal/erasure-coding.md`` compares the designs."""

    CODED = "coded"  # Erasure-coded before the receipt.
    # Needs no ISA-L, and about 15% less CPU. Not the default: it stores more, and is slower between machines.
    FULL_COPIES = "full_copies"
    # Full copies until the round has ended, so that an open round's deltas are plain files. As slow as full copies.
    CODED_AFTER_PUBLICATION = "coded_after_publication"


class StorageOptions(Message, frozen=True):
    redundancy: Redundancy = Redundancy.CODED
    capacity_bytes: Count = 0  # The most that the blob directory may hold; 0 for the size of its file system.
    reserved_bytes: Count = 1 << 30  # Kept from payloads, for etcd, answers and revisions; at most 10% of capacity.
    archive_url: str = ""  # s3://BUCKET/PREFIX or an absolute directory path; empty for no archive.
    archive_options: dict[str, str] = msgspec.field(default_factory=dict)  # S3 endpoint, region and keys.
    local_round_count: Count = 1  # With an archive, the newest ended rounds that stay on the nodes if they fit.
    retention_round_count: Count = 0  # Submissions of older rounds are deleted everywhere; 0 keeps all.
    scrub_bytes_per_s: PositiveCount = 20_000_000
    scrub_interval_s: PositiveCount = 60  # The pause before each pass of the scrubber.

    def __post_init__(self) -> None:
        if self.archive_url and not self.archive_url.startswith(("s3://", "/")):
            raise ValueError(f"archive_url is {self.archive_url!r}, expected s3://BUCKET/PREFIX or an absolute path")
        # obstore accepts such values, and then panics in every request.
        for key, value in self.archive_options.items():
            if not value.isprintable():
                raise ValueError(f"archive_options.{key} has a line break or a control character, expected none")
            if "endpoint" in key.lower() and not re.fullmatch(r"https?://[!-~]+", value):
                raise ValueError(f"archive_options.{key} is {value!r}, expected http://HOST or https://HOST")

    @property
    def effective_reserved_bytes(self) -> int:
        return min(self.reserved_bytes, self.capacity_bytes // 10) if self.capacity_bytes else self.reserved_bytes


@dataclass(frozen=True)
class PeerNetwork:
    """How a node reaches the peer ports of all nodes, and serves its own."""

    node_index: int
    addresses: tuple[tuple[str, int], ...]
    token: str = field(repr=False)
    listen_host: str | None = None  # None for the host of this node's own address.
    server_ssl_context: SSLContext | None = None
    client_ssl_context: SSLContext | None = None
    generation: int = 0  # Of the pool's node set.
    # Nodes that are being removed, whose indices follow those of ``addresses``. They are read, and never written.
    draining_addresses: tuple[tuple[str, int], ...] = ()

    @property
    def all_addresses(self) -> tuple[tuple[str, int], ...]:
        return self.addresses + self.draining_addresses
