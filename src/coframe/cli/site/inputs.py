"""What ``coframe site join`` and ``site apply`` share: matching the logs with the pool, and their warnings."""

import asyncio
import contextlib
from collections.abc import Iterator

import click

from coframe.audit.disclosure import DisclosureError
from coframe.client.pool_cache import PoolCache
from coframe.client.transport import PoolClient
from coframe.datasets import LogError, Logs, LogSource, MismatchError
from coframe.datasets.action_signs import is_sign_check_enabled
from coframe.model.data import Episodes
from coframe.model.stem import Stem
from coframe.model.step_table import BATCH_SIZE
from coframe.protocol.pool_config import PoolConfig
from coframe.site.disclosure_policy import DisclosurePolicy, check_transition_count
from coframe.site.encoder_process import isolate_encoder
from coframe.site.inspection import estimate_distinct_transitions
from coframe.site.manifest import Manifest
from coframe.site.site_inputs import keep_action_positions

_SIGN_CHECK_TRANSITION_COUNT = 1536  # At least the 24 clips that the regression needs.


@contextlib.contextmanager
def warn_of_declined_rounds() -> Iterator[None]:
    try:
        yield
    except DisclosureError as error:
        click.echo(f"warning: the site will decline every round: {error}", err=True)


def _warn_of_ambiguous_signs(source: LogSource, public: Episodes) -> None:
    """Only the daemon can decide, because it fits the adaptations."""
    source.fill_cache(_SIGN_CHECK_TRANSITION_COUNT, b"action signs")
    try:
        source.check_action_signs(public)
    except MismatchError as error:
        condition = "unless a camera adapter or an action rotation resolves this"
        click.echo(f"warning: the site will decline every round, {condition}: {error}", err=True)


async def match_pool_inputs(
    pool: PoolClient, config: PoolConfig, logs: Logs, manifest: Manifest, policy: DisclosurePolicy
) -> tuple[LogSource, Stem]:
    """Print how the logs will be read and what is left out. Raises ``LogError`` or ``EncoderError``."""
    if absent := [source for source in logs.listing.sources if not source.exists()]:
        raise LogError(f"{absent[0]} does not exist")
    assets = await PoolCache().get_assets(pool, config.assets)
    stem = isolate_encoder(assets.stem)
    if stem.encoder is not None:
        click.echo(f"The pool's pretrained encoder runs on {stem.encoder.model.load()}.", err=True)
    source = await asyncio.to_thread(LogSource, keep_action_positions(logs, stem, manifest), stem)
    transition_count = await asyncio.to_thread(estimate_distinct_transitions, source, config, policy)
    if not logs.listing.is_complete:
        click.echo(
            f"Logs: checked a sample of {logs.episode_count:,} episodes; others are checked before use", err=True
        )
    for note in source.logs.findings.summarize() + source.adjustments:
        click.echo(f"Logs: {note}", err=True)
    with warn_of_declined_rounds():
        check_transition_count(transition_count, config.recipe.local_steps * BATCH_SIZE, policy)
    if is_sign_check_enabled(source.logs, stem):
        await asyncio.to_thread(_warn_of_ambiguous_signs, source, assets.validation)
    return source, stem


def format_inputs(manifest: Manifest) -> str:
    keys = dict.fromkeys(", ".join(keys) for keys in manifest.selection.action_keys.values())
    return f"Inputs: camera {', '.join(manifest.selection.cameras)}; action {' or '.join(keys)}"
