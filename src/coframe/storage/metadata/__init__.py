"""Small, linearizable key-value records: etcd for a replicated pool, SQLite for a single node."""

from coframe.storage.metadata.store import (
    MAX_OPERATION_COUNT,
    MAX_STALL_S,
    MAX_TRANSACTION_BYTES,
    MetadataStore,
    ValuePrefix,
    WatchEvent,
    compute_prefix_range,
)

__all__ = [
    "MAX_OPERATION_COUNT",
    "MAX_STALL_S",
    "MAX_TRANSACTION_BYTES",
    "MetadataStore",
    "ValuePrefix",
    "WatchEvent",
    "compute_prefix_range",
]
