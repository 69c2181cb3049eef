"""A restore of a pool of release 0.3.0 can lose the configuration of the newest round."""

from types import SimpleNamespace

from coframe.node.api.blob_access import _is_public_pool_blob
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.errors import Reason, RefusalError


async def test_public_blob_is_readable_without_the_newest_configuration():
    config, roster = (describe_blob(BlobKind.RECORD, 0, content) for content in (b"config", b"roster"))
    weights = describe_blob(BlobKind.REVISION, 0, b"genesis")

    async def get_config(_):
        raise RefusalError(Reason.NOT_FOUND, "no node has the record blob")

    async def get_revision(_):
        return SimpleNamespace(weights=weights)

    context = SimpleNamespace(
        public_blobs=set(),
        view=SimpleNamespace(state=SimpleNamespace(record=SimpleNamespace(config=config, roster=roster))),
        records=SimpleNamespace(get_config=get_config),
        ledger=SimpleNamespace(get_revision=get_revision),
    )
    assert await _is_public_pool_blob(context, weights)
