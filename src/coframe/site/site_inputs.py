"""Opens a site's logs with the inputs of its manifest, and records there what they resolved to."""

from dataclasses import replace
from functools import partial
from pathlib import Path

import msgspec
import structlog

from coframe.client.network_settings import SETTINGS_FILE_NAME
from coframe.datasets import LogError, LogOptions, Logs, LogSource, MismatchError, open_logs
from coframe.datasets.catalog import Catalog
from coframe.datasets.clock_columns import assume_clock_inputs, has_clock_note
from coframe.datasets.disk_cache import DiskCache, derive_key
from coframe.datasets.held_out import MIN_EPISODE_COUNT, HeldOutSplit
from coframe.datasets.index import NoEpisodeError
from coframe.datasets.listing import Listing, draw_listing
from coframe.datasets.naming import find_counterparts, format_names
from coframe.datasets.reader import StoreUnavailableError
from coframe.datasets.selection import InputSelection, recover_selection
from coframe.model.data import create_generator
from coframe.model.stem import Stem
from coframe.protocol.config_files import ConfigError
from coframe.protocol.encoding import hash_bytes
from coframe.site.input_layout import InputLayout, hash_naming, keep_column_order
from coframe.site.manifest import Manifest
from coframe.site.settings import SiteSettings, check_sources, format_sources

CACHE_DIRECTORY_NAME = ".coframe-cache"
HELD_OUT_FILE_NAME = ".coframe-held-out.safetensors"
UNIT_AMBIGUITY_FILE_NAME = ".coframe-unit-ambiguity.json"
MAX_INDEX_SHARE = 0.25  # Of max_disk_gb.
LISTING_TIMEOUT_S = 5.0  # The daemon lists the rest in the background.
MIN_SAMPLED_FRAME_COUNT = 512_000  # Four times the default of min_transition_count.
# A hash holds out none of 64 episodes for one listing in 850, and all of 8 for one batch in 10 ** 8.
MIN_EVALUATION_EPISODE_COUNT, MIN_TRAINING_EPISODE_COUNT = 64, MIN_EPISODE_COUNT
_MAX_GROWTH_FACTOR, _MIN_GROWTH_FACTOR = 4.0, 1.5
_MAX_UNREADABLE_SCALE = 16  # A wrong option makes every file unreadable, and must be reported without opening all.

logger = structlog.get_logger()


def create_index_cache(directory: Path, settings: SiteSettings) -> DiskCache:
    max_size = int(MAX_INDEX_SHARE * settings.max_disk_gb * 1e9)
    return DiskCache(directory / CACHE_DIRECTORY_NAME / "index.sqlite", max_size)


def open_catalog(directory: Path, settings: SiteSettings, index_cache: DiskCache) -> Catalog:
    """Large logs are listed in part, or as they were at the latest rescan."""
    if not settings.sources:
        raise ConfigError(f"no logs are configured: pass --data, or set `data` in {directory / SETTINGS_FILE_NAME}")
    check_sources(settings.sources)
    return Catalog(settings.sources, index_cache, LISTING_TIMEOUT_S)


def _index_listing(listing: Listing, settings: SiteSettings, manifest: Manifest, index_cache: DiskCache) -> Logs:
    """A clock that the site has read as an action column stays one, because the columns' hash decides the sides."""
    layout = manifest.layout
    index_logs = partial(
        open_logs,
        listing,
        allow_any_camera=True,
        index_cache=index_cache,
        pool_names=None if layout is None else (layout.actions.used_names, layout.states.used_names),
        selection=manifest.selection,
    )
    logs = index_logs(settings.logs)
    if layout is not None and has_clock_note(logs.findings.notes):
        stored_names = layout.actions.logged_names
        if absent_count := find_counterparts(stored_names, logs.actions.names).count(None):
            indexed = index_logs(assume_clock_inputs(settings.logs))
            if find_counterparts(stored_names, indexed.actions.names).count(None) < absent_count:
                return indexed
    return logs


def _derive_unmatched_batch_key(settings: SiteSettings) -> bytes:
    return derive_key("unmatched batch", settings.sources)


def index_training_batch(
    catalog: Catalog, settings: SiteSettings, manifest: Manifest, index_cache: DiskCache, seed: bytes, is_first: bool
) -> Logs:
    """A batch is stored until it has matched, and is the next source's first. So no restart forgets a mismatch."""
    key, version = _derive_unmatched_batch_key(settings), derive_key(settings.logs)
    if is_first and (listing := index_cache.load_value(key, version)):
        return _index_listing(listing, settings, manifest, index_cache)
    logs = index_batch(catalog, settings, manifest, index_cache, seed)
    index_cache.store_value(key, version, logs.listing)
    return logs


def delete_unmatched_batch(settings: SiteSettings, index_cache: DiskCache) -> None:
    index_cache.delete_value(_derive_unmatched_batch_key(settings))


def index_batch(
    catalog: Catalog, settings: SiteSettings, manifest: Manifest, index_cache: DiskCache, seed: bytes | None = None
) -> Logs:
    """Index a random batch with the keys of ``manifest``. Without any, ``LogSource`` selects the pool's cameras.

    Without ``seed`` it is the batch for evaluations, which depends only on the catalog, and so is cached. It grows
    until it is complete if the logs are too small for a hash to choose their held-out episodes. If it has no usable
    episode, a stored or partial listing is replaced.
    """
    options, scale = settings.logs, 1.0
    generator = create_generator(seed or catalog.derive_fingerprint())
    min_count = MIN_TRAINING_EPISODE_COUNT if seed else MIN_EVALUATION_EPISODE_COUNT
    while True:
        listing = draw_listing(
            catalog, options, generator, scale, weights=settings.sampling, cache=index_cache, finds_held_out=not seed
        )
        try:
            logs = _index_listing(listing, settings, manifest, index_cache)
        except StoreUnavailableError:
            raise
        except LogError as error:
            can_grow = bool(options.episodes or not listing.recordings)
            if isinstance(error, NoEpisodeError):
                if not seed and not catalog.is_current and (listing.recordings or listing.has_all_listed):
                    catalog.list_again()
                    return index_batch(catalog, settings, manifest, index_cache)
                can_grow |= error.has_missing_episodes or scale < _MAX_UNREADABLE_SCALE
            if listing.has_all_listed or not can_grow:
                raise
            scale *= _MAX_GROWTH_FACTOR
            continue
        probabilities = logs.episodes.probabilities
        has_frames = bool(seed) or (logs.episodes.frame_counts / probabilities).sum() >= MIN_SAMPLED_FRAME_COUNT
        sampled_count = int((probabilities < 1).sum())  # Without the episodes that were added for `held_out`.
        if listing.has_all_listed or (has_frames and sampled_count >= min_count):
            return logs
        factor = _MIN_GROWTH_FACTOR * min_count / max(sampled_count, 1) if has_frames else _MAX_GROWTH_FACTOR
        scale *= min(factor, _MAX_GROWTH_FACTOR)


def open_site_logs(directory: Path, settings: SiteSettings, manifest: Manifest | None = None) -> Logs:
    """Index the batch for evaluations, which has all episodes of small logs."""
    index_cache = create_index_cache(directory, settings)
    return index_batch(open_catalog(directory, settings, index_cache), settings, manifest or Manifest(), index_cache)


def open_other_logs(directory: Path, settings: SiteSettings, manifest: Manifest) -> tuple[Logs, Manifest]:
    """Open logs that are not the declared ones. Return ``manifest`` without its keys if no recording has them."""
    try:
        return open_site_logs(directory, settings, manifest), manifest
    except LogError as error:
        if manifest.selection == InputSelection() or isinstance(error, StoreUnavailableError):
            raise
        logs = open_site_logs(directory, settings)
        logger.warning("these logs are read with other keys than the site's", cause=str(error))
    return logs, msgspec.structs.replace(manifest, selection=InputSelection())


def migrate_selection(directory: Path, settings: SiteSettings, manifest: Manifest, may_choose: bool) -> Manifest:
    """Give a site of a release up to 0.4.0 the keys of the episodes that it has used, or else of its layout.

    Without ``may_choose``, raises ``MismatchError`` if none of them is present to tell a bag's action topic.
    """
    if manifest.selection.action_keys or not len(
        used_ids := HeldOutSplit(directory / HELD_OUT_FILE_NAME).load_known_keys()
    ):
        return manifest
    groups = open_site_logs(directory, settings, manifest).groups
    selection = recover_selection(groups, used_ids)
    has_bags = any("bag" in group.selection.action_keys for group in groups)
    if has_bags and manifest.layout and not (selection.action_keys or settings.logs.action or may_choose):
        raise MismatchError(
            f"{format_sources(settings.sources)} has none of the episodes that the site has used, so its action topic "
            "is unknown; restore them, or run `coframe site apply` to choose the topic of the present bags"
        )
    cameras = manifest.selection.cameras or selection.cameras
    return msgspec.structs.replace(manifest, selection=msgspec.structs.replace(selection, cameras=cameras))


def keep_action_positions(logs: Logs, stem: Stem, manifest: Manifest) -> Logs:
    """Return ``logs`` with the manifest's order of the action columns, if the pool reads them by position."""
    layout, hashes = manifest.layout, manifest.naming_hashes
    if stem.inputs is not None or layout is None or hashes is None or hashes[0] != hash_naming(logs.options, layout)[0]:
        return logs
    actions, expected = logs.actions, layout.actions.used_names
    names = tuple(dict.fromkeys(filter(None, find_counterparts(expected, actions.names))))
    if len(names) == len(expected) and set(names) in (set(actions.names), set(actions.stored_order)):
        return replace(logs, actions=actions._replace(names=names, stored_order=actions.stored_order and names))
    if logs.required_selection.action_keys:
        raise MismatchError(
            f"{logs.path} has the action columns {format_names(actions.names)}, expected the site's "
            f"{format_names(expected)}; set `rename`, or run `coframe site apply --reset-inputs`"
        )
    return logs


def hash_match(options: LogOptions, stem: Stem) -> str:
    return hash_bytes(msgspec.json.encode((options, stem.inputs, stem.action_width, stem.frame_stride)))


def record_inputs(manifest: Manifest, source: LogSource, options: LogOptions, stem: Stem | None) -> Manifest:
    """Return ``manifest`` with the keys and the layout of ``source``. ``stem`` is None unless a daemon has run."""
    stored, selection, layout = manifest.selection, source.logs.selection, InputLayout.from_source(source)
    if options.camera is None and stored.cameras:
        selection = msgspec.structs.replace(selection, cameras=stored.cameras)
    if options.action is None:  # The recordings of a format can all be absent.
        selection = msgspec.structs.replace(selection, action_keys=selection.action_keys | stored.action_keys)
    if manifest.layout is not None and manifest.naming_hashes is not None:
        layout = keep_column_order(manifest.layout, manifest.naming_hashes, options, layout)
    return msgspec.structs.replace(
        manifest,
        selection=selection,
        layout=layout,
        naming_hashes=hash_naming(options, layout),
        match_hash=None if stem is None else hash_match(options, stem),
    )
