"""``coframe replay``."""

import asyncio
from collections.abc import Sequence
from pathlib import Path

import click

from coframe.cli.client import choose_source, run_with_client
from coframe.cli.network import load_network_settings
from coframe.cli.output import print_json
from coframe.cli.progress import show_progress
from coframe.client.node_addresses import follow_node_urls
from coframe.client.transport import PoolClient
from coframe.concurrency.tasks import run_until_first
from coframe.protocol.api import MAX_WAIT_MS
from coframe.protocol.cosignatures import Cosignature
from coframe.protocol.encoding import MAX_INTEGER
from coframe.protocol.errors import CoframeError, IntegrityError, UnavailableError
from coframe.protocol.signatures import Signed
from coframe.protocol.trust import TrustChain
from coframe.replay.authority import AuthorityCache
from coframe.replay.bundle import Bundle
from coframe.replay.discontinuities import describe_discontinuity, is_abandoned
from coframe.replay.history_checks import is_blob_missing
from coframe.replay.member_replay import (
    Expectations,
    MemberReplay,
    describe_lost_rounds,
    record_cosignatures,
    resume_replay,
)
from coframe.replay.pool_history import fetch_discontinuities
from coframe.replay.verification import ReplaySummary, create_pool_recomputer, replay_bundle
from coframe.storage.files import read_message_file
from coframe.storage.record_file import read_record

RETRY_DELAY_S = 5.0
MAX_BATCH_ROUND_COUNT = 32  # With --follow, an auditor cosigns after each batch, and a failure repeats the batch.


def replay_history(
    bundle_directory: Path | None,
    credentials: Path | None,
    first_round: int,
    last_round: int | None,
    is_following: bool,
    pool_key: str | None,
    trust_chain_path: Path | None,
    head_hash: str | None,
    auditor_keys: Sequence[str],
    cosignature_paths: Sequence[Path],
    thread_count: int | None,
    allows_lost_rounds: bool,
    as_json: bool,
) -> None:
    directory = choose_source(credentials, bundle_directory)
    if bundle_directory is not None and (first_round != 1 or last_round is not None or is_following):
        raise CoframeError("--follow, --first-round and --last-round need --credentials; a bundle is replayed whole")
    if is_following and (head_hash or auditor_keys):
        raise CoframeError("--head-hash and --auditor-key apply to one head, so they cannot be used with --follow")
    if last_round is not None and last_round < first_round:
        raise CoframeError(f"the last round, {last_round}, is before the first round, {first_round}")
    cosignatures = [read_message_file(path, Signed[Cosignature]) for path in cosignature_paths]
    trust_chain = read_record(trust_chain_path, TrustChain) if trust_chain_path else None
    expectations = Expectations(pool_key, head_hash, auditor_keys, cosignatures, allows_lost_rounds, trust_chain)
    start, authority_cache = first_round, AuthorityCache()
    discontinuity_count, head_revision = 0, MAX_INTEGER  # The head before ``start`` is unknown until a replay.

    async def replay_offline() -> None:
        with show_progress("Replaying rounds") as on_progress:
            summary = await replay_bundle(directory, thread_count, on_progress, allows_lost_rounds)
        checked = await expectations.check_replay(None, Bundle(directory).history, summary)
        _print_summary(record_cosignatures(summary, checked), as_json)

    async def replay_live(client: PoolClient, start: int = first_round, end: int | None = last_round) -> ReplaySummary:
        download_mbit_s = load_network_settings(directory).download_mbit_s
        with (
            create_pool_recomputer(client, thread_count, download_mbit_s) as recomputer,
            show_progress("Replaying rounds") as on_progress,
        ):
            member_replay = MemberReplay(client, directory, recomputer, expectations, authority_cache)
            summary = await member_replay.replay_rounds(start, end, on_progress)
        _print_summary(summary, as_json)
        return summary

    async def follow_pool(client: PoolClient) -> None:
        await run_until_first(follow_rounds(client), follow_node_urls(client, directory))

    async def is_position_abandoned(client: PoolClient) -> bool:
        """Return whether a new discontinuity can have replaced a round before ``start``."""
        nonlocal discontinuity_count
        later = [item.message for item in await fetch_discontinuities(client)][discontinuity_count:]
        discontinuity_count += len(later)
        return start > first_round and is_abandoned(later, head_revision, start - 1)

    async def follow_rounds(client: PoolClient) -> None:
        nonlocal start, head_revision  # A key rotation starts this function again.
        batch_round_count, has_resumed = MAX_BATCH_ROUND_COUNT, False
        while last_round is None or start <= last_round:
            try:
                outcome = await client.get_outcome(start, MAX_WAIT_MS) if has_resumed else None
                if await is_position_abandoned(client):
                    click.echo("warning: a discontinuity has abandoned rounds that were replayed", err=True)
                    start, head_revision, has_resumed = first_round, MAX_INTEGER, False
                if not has_resumed:
                    cosigned_round, has_resumed = await resume_replay(client, directory, expectations), True
                    if cosigned_round >= start:
                        start = cosigned_round + 1
                        click.echo(f"The pool's chain has this auditor's cosignature of round {start - 1}.", err=True)
                elif outcome is not None:
                    end = min(start + batch_round_count - 1, last_round or MAX_INTEGER)
                    summary = await replay_live(client, start, end if await client.list_results(end, 1) else None)
                    start, head_revision = summary.last_round + 1, summary.head_revision
                    batch_round_count = min(2 * batch_round_count, MAX_BATCH_ROUND_COUNT)
            except UnavailableError as error:
                click.echo(f"warning: retrying from round {start}: {error}", err=True)
                batch_round_count = 1
                await asyncio.sleep(RETRY_DELAY_S)

    if bundle_directory is not None:
        asyncio.run(replay_offline())
        return
    try:
        if is_following:
            run_with_client(directory, follow_pool, is_repeatable=True)
        else:
            run_with_client(directory, replay_live, is_repeatable=True)
    except IntegrityError as error:
        if not is_blob_missing(error):
            raise
        advice = (
            "if retention or a start from old disks has removed this round's deltas, pass a later --first-round, or "
            "--allow-lost-rounds"
        )
        raise IntegrityError(f"{error}; {advice}") from error


def _print_summary(summary: ReplaySummary, as_json: bool) -> None:
    if summary.lost_rounds:
        click.echo(f"warning: {describe_lost_rounds(summary)}", err=True)
    for discontinuity in summary.discontinuities:
        click.echo(f"warning: the pool has a discontinuity: {describe_discontinuity(discontinuity)}", err=True)
    if as_json:
        print_json(summary)
        return
    click.echo(
        f"Replay matches: {summary.round_count} round{'s' * (summary.round_count != 1)} from round "
        f"{summary.first_round}, {summary.submission_count} delta{'s' * (summary.submission_count != 1)}, "
        f"{summary.accepted_count} accepted.\n"
        f"Pool key:  {summary.pool}\n"
        f"Head hash: {summary.head_hash} (revision {summary.head_revision})"
    )
    for auditor, round_number in summary.cosigned_rounds.items():
        click.echo(f"Cosigned:  up to round {round_number}, by {auditor}")
    for subject in summary.unchecked:
        click.echo(f"Not checked: {subject}.")
