"""``coframe model export``."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import closing
from dataclasses import replace
from pathlib import Path

import click
import numpy as np

from coframe.aggregation.assets import decode_assets
from coframe.aggregation.centering import compute_frame_offset
from coframe.cli.client import check_revision_number, choose_source, fetch_revision, run_with_client
from coframe.cli.interrupts import interrupt_immediately
from coframe.cli.output import print_json, reserve_standard_output
from coframe.cli.site.settings import load_site_settings
from coframe.client.network_settings import SETTINGS_FILE_NAME
from coframe.client.pool_cache import PoolCache
from coframe.client.transport import PoolClient
from coframe.formats.growth import derive_revision_config
from coframe.model.export import export_model
from coframe.protocol.blobs import BlobRef
from coframe.protocol.config_files import ConfigError
from coframe.protocol.encoding import Bytes, decode_message, hash_message
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import Role
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Revision
from coframe.replay.bundle import Bundle, get_blob_path
from coframe.replay.history_checks import check_chain
from coframe.replay.pool_history import is_round_aborted, is_round_lost
from coframe.site.export_files import check_export_packages, write_export
from coframe.site.input_transform import OFFSET_SAMPLE_COUNT, is_centered
from coframe.site.manifest import read_manifest
from coframe.site.revision_commands import find_round_config
from coframe.site.site_export import Export, build_site_export, describe_revision
from coframe.site.site_inputs import hash_match
from coframe.site.site_logs import SiteLogs
from coframe.site.site_model import load_input_transform


@interrupt_immediately()
def export_revision(
    output_path: Path, credentials: Path | None, bundle_directory: Path | None, revision: int | None, as_json: bool
) -> None:
    source = choose_source(credentials, bundle_directory)
    check_export_packages(output_path)
    if bundle_directory is None:
        content, metadata = run_with_client(source, lambda client: _export_from_pool(client, source, revision))
    else:
        content, metadata = asyncio.run(_export_from_bundle(source, revision))
    write_export(output_path, content)
    reserve_standard_output(output_path)
    if as_json:
        print_json({**metadata, "revision": int(metadata["revision"]), "path": output_path})
    else:
        click.echo(f"Wrote revision {metadata['revision']} ({metadata['revision_hash']}) to {output_path}.")


async def _export_from_pool(client: PoolClient, directory: Path, number: int | None) -> Export:
    revision = await fetch_revision(client, number)
    site_directory = directory if (await client.get_member()).role == Role.SITE else None
    config, pool_id = await PoolCache().get_revision_config(client, revision), client.credentials.identity.pool_id
    round_config = None if site_directory is None else await find_round_config(client)
    return await _build_export(pool_id, revision, config, client.download_blob, site_directory, round_config)


async def _export_from_bundle(directory: Path, number: int | None) -> Export:
    bundle = Bundle(directory)
    check_chain(bundle.history)
    check_revision_number(number, len(bundle.revisions) - 1)

    async def read_blob(blob: BlobRef) -> Bytes:
        return bundle.read_blob(blob)

    revision = bundle.revisions[-1 if number is None else number].message
    return await _build_export(bundle.pool, revision, _find_bundled_config(bundle, revision), read_blob)


def _find_bundled_config(bundle: Bundle, revision: Revision) -> PoolConfig:
    """Return a configuration with the model and the assets of ``revision``, which can predate the bundle's rounds."""
    if get_blob_path(bundle.directory, revision.config).exists():
        config = decode_message(bundle.read_blob(revision.config), PoolConfig)
        if all(get_blob_path(bundle.directory, blob).exists() for blob in (config.assets, revision.weights)):
            return config
    for result in (signed.message for signed in reversed(bundle.results)):
        if not (is_round_lost(result) or is_round_aborted(result)):
            report = bundle.read_report(result)
            if revision.number in (0, report.record.base_revision) or revision.weights in report.list_weight_blobs():
                config = decode_message(bundle.read_blob(report.record.config), PoolConfig)
                if derived := derive_revision_config(revision, config):
                    return derived
    raise CoframeError(
        f"{bundle.directory} does not hold the model of revision {revision.number}, because no completed round in it "
        "publishes or starts from that revision; use --credentials, or a bundle with such a round"
    )


async def _build_export(
    pool: str,
    revision: Revision,
    config: PoolConfig,
    read_blob: Callable[[BlobRef], Awaitable[Bytes]],
    site_directory: Path | None = None,
    round_config: PoolConfig | None = None,
) -> Export:
    assets = decode_assets(await read_blob(config.assets))
    weights = np.frombuffer(await read_blob(revision.weights), np.int32)
    metadata = describe_revision(pool, revision.number, hash_message(revision))
    if site_directory is None:
        mean_frame = assets.mean_frame if is_centered(config) else None
        return Export(export_model(config.model, assets.stem, weights, metadata, mean_frame=mean_frame), metadata)
    settings, layout = load_site_settings(site_directory, None), None
    transform = load_input_transform(site_directory, settings, config, assets.stem)
    if settings.data is not None:
        with closing(SiteLogs(site_directory, settings, round_config=round_config or config)) as logs:
            layout = logs.resolve_layout(assets.stem)
            if transform.frame_offset is None and is_centered(config):  # The daemon has not yet stored one.
                sample = logs.select_stem(assets.stem, config).sample_buffered(OFFSET_SAMPLE_COUNT, b"export")
                transform = replace(transform, frame_offset=compute_frame_offset(assets, sample.current))
    elif (manifest := read_manifest(site_directory)).match_hash == hash_match(settings.logs, assets.stem):
        layout = manifest.layout
    elif settings.logs.action_scale or settings.logs.state_scale:
        path = site_directory / SETTINGS_FILE_NAME
        raise ConfigError(f"action_scale and state_scale apply to the logs' columns; set `data` in {path}")
    return build_site_export(site_directory, settings, config, assets, weights, layout, transform, metadata)
