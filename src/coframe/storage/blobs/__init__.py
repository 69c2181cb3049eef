"""Immutable blobs, stored so that they survive the loss of any minority of the nodes. See ``docs/storage.md``."""

from coframe.storage.blobs.directory import get_submission_directory
from coframe.storage.blobs.ingest import BodyReader
from coframe.storage.blobs.options import PeerNetwork, Redundancy, StorageOptions
from coframe.storage.blobs.status import read_maintenance_status
from coframe.storage.blobs.store import BlobStore, store_local_blob

__all__ = [
    "BlobStore",
    "BodyReader",
    "PeerNetwork",
    "Redundancy",
    "StorageOptions",
    "get_submission_directory",
    "read_maintenance_status",
    "store_local_blob",
]
