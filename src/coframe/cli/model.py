"""``coframe model export``."""

import asyncio
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import NamedTuple

import click
import numpy as np

from coframe.aggregation.assets import decode_assets
from coframe.cli.client import check_revision_number, choose_source, fetch_revision, run_with_client
from coframe.cli.output import print_json
from coframe.model.export import export_model
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Bytes, decode_message, hash_message
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Revision
from coframe.replay.bundle import Bundle
from coframe.replay.history_checks import check_chain
from coframe.site.transport import PoolClient
from coframe.storage.output_files import MODEL_EXPORT_MODE, MODEL_EXPORT_SIGNATURE, write_output_file


class Export(NamedTuple):
    content: bytes
    metadata: dict[str, str]


def export_revision(
    output_path: Path, credentials: Path | None, bundle_directory: Path | None, revision: int | None, as_json: bool
) -> None:
    source = choose_source(credentials, bundle_directory)
    if bundle_directory is None:
        content, metadata = run_with_client(source, lambda client: _export_from_pool(client, revision))
    else:
        content, metadata = asyncio.run(_export_from_bundle(source, revision))
    write_output_file(output_path, content, MODEL_EXPORT_SIGNATURE, MODEL_EXPORT_MODE)
    if as_json:
        print_json({**metadata, "revision": int(metadata["revision"]), "path": output_path})
    else:
        click.echo(f"Wrote revision {metadata['revision']} ({metadata['revision_hash']}) to {output_path}.")


async def _export_from_pool(client: PoolClient, number: int | None) -> Export:
    revision = await fetch_revision(client, number)
    return await _build_export(client.credentials.identity.public_key, revision, client.download_blob)


async def _export_from_bundle(directory: Path, number: int | None) -> Export:
    bundle = Bundle(directory)
    check_chain(bundle.history)
    check_revision_number(number, len(bundle.revisions) - 1)

    async def read_blob(blob: BlobRef) -> Bytes:
        return bundle.read_blob(blob)

    return await _build_export(bundle.pool, bundle.revisions[-1 if number is None else number].message, read_blob)


async def _build_export(pool: str, revision: Revision, read_blob: Callable[[BlobRef], Awaitable[Bytes]]) -> Export:
    config = decode_message(await read_blob(revision.config), PoolConfig)
    stem = decode_assets(await read_blob(config.assets)).stem
    weights = np.frombuffer(await read_blob(revision.weights), np.int32)
    metadata = {"pool": pool, "revision": str(revision.number), "revision_hash": hash_message(revision)}
    return Export(export_model(config.model, stem, weights, metadata), metadata)
