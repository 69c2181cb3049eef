"""The replay of a live pool by one member. What it checks and signs depends on the member's role."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import structlog
from msgspec.structs import replace

from coframe.client.transport import PoolClient
from coframe.protocol.cosignatures import Cosignature
from coframe.protocol.errors import IntegrityError, RefusalError
from coframe.protocol.members import Role
from coframe.protocol.signatures import Signed
from coframe.protocol.trust import TrustChain, TrustRoot
from coframe.replay.authority import AuthorityCache
from coframe.replay.cosigning import (
    check_cosignature,
    cosign_head,
    is_cosignature_abandoned,
    list_uncosigned_rounds,
    load_own_cosignature,
    require_auditors,
)
from coframe.replay.history_checks import check_chain, locate_errors
from coframe.replay.pool_history import PoolHistory, ProgressCallback, fetch_discontinuities, fetch_history
from coframe.replay.recomputation import Recomputer
from coframe.replay.site_replay import SiteReplay
from coframe.replay.verification import ReplaySummary, replay_live_history, summarize_history

logger = structlog.get_logger()


@dataclass(frozen=True)
class Expectations:
    """What the caller knows from outside the pool."""

    pool_key: str | None = None
    head_hash: str | None = None
    auditor_keys: Sequence[str] = ()  # Each must have cosigned the last replayed round, or a later one.
    cosignatures: Sequence[Signed[Cosignature]] = ()
    allows_lost_rounds: bool = False
    trust_chain: TrustChain | None = None  # A member's, which may have revoked the keys that signed a bundle.

    async def check_replay(
        self, client: PoolClient | None, history: PoolHistory, summary: ReplaySummary
    ) -> list[Cosignature]:
        """Raise ``IntegrityError`` unless the replay meets the expectations. Return the cosignatures that count."""
        _require_expected("pool key", summary.pool, self.pool_key)
        _require_expected("head hash", summary.head_hash, self.head_hash)
        if self.trust_chain is not None:
            check_signers(history, self.trust_chain, is_head_known=self.head_hash is not None)
        if summary.lost_rounds and not self.allows_lost_rounds:
            message = f"{describe_lost_rounds(summary)}; the other rounds match, and --allow-lost-rounds accepts that"
            raise IntegrityError(message)
        if summary.unchecked_rounds and not self.allows_lost_rounds:
            raise IntegrityError(
                f"rounds {', '.join(map(str, summary.unchecked_rounds))} have verdicts that cannot be recomputed; all "
                f"else matches, and --allow-lost-rounds accepts that. Not checked: {'; '.join(summary.unchecked)}"
            )
        required_keys = {public_key.strip().lower() for public_key in self.auditor_keys}
        known_keys: set[str | None] = {*required_keys, *(signed.message.public_key for signed in self.cosignatures)}
        signed_cosignatures = list(self.cosignatures)
        if client is not None:
            signed_cosignatures += await client.list_cosignatures()
            known_keys |= {reader.public_key for reader in await client.list_readers() if reader.role == Role.AUDITOR}
        known = [signed for signed in signed_cosignatures if signed.message.public_key in known_keys]
        cosignatures = [await check_cosignature(client, history, signed) for signed in known]
        require_auditors(summary, cosignatures, required_keys)
        return cosignatures


def check_signers(history: PoolHistory, chain: TrustChain, is_head_known: bool) -> None:
    """A history carries a chain of its own, in which a thief of a node's key can omit that key's revocation."""
    messages: list[Signed[Any]] = [*history.revisions, *history.results]
    with locate_errors("the history does not match --trust-chain"):
        trust_root = TrustRoot.from_confirmed_chain(history.pool, chain).adopt_chain(history.trust or None)
        for signed in messages:
            trust_root.verify_stored_message(signed)
    if not is_head_known:
        try:
            for signed in messages:
                trust_root.verify_message(signed)
        except RefusalError as error:
            raise IntegrityError(
                f"{error.message}, so it may have been signed after that. Get the hash of revision "
                f"{len(history.revisions) - 1} from the pool, and pass it with --head-hash"
            ) from error


def _require_expected(name: str, actual: str, expected: str | None) -> None:
    if expected is not None and actual != expected.strip().lower():
        raise IntegrityError(f"the {name} is {actual}, expected {expected}")


async def resume_replay(client: PoolClient, directory: Path, expectations: Expectations) -> int:
    """Return the last round that this member has cosigned, or 0, once the pool's chain is seen to still have it."""
    credentials = client.credentials
    _require_expected("pool key", credentials.identity.pool_id, expectations.pool_key)
    if (await client.get_member()).role != Role.AUDITOR:  # Only an auditor's file records the member's own replay.
        return 0
    if (signed := load_own_cosignature(directory, credentials)) is None or not signed.message.round_number:
        return 0
    if is_cosignature_abandoned([item.message for item in await fetch_discontinuities(client)], signed.message):
        return 0
    round_number = signed.message.round_number
    if not await client.list_results(round_number, 1):
        raise IntegrityError(f"the auditor has cosigned round {round_number}, but the history ends before that round")
    check_chain(history := await fetch_history(client, round_number, round_number))
    if (vouched_round := (await check_cosignature(client, history, signed)).round_number) < round_number:
        return vouched_round
    summary = replace(summarize_history(history, 0, 0, ()), lost_rounds=())  # The earlier replay accepted them.
    await expectations.check_replay(client, history, summary)
    # The key may have been rotated, or the earlier replay may have ended before it published the file.
    empty_summary = replace(summary, first_round=round_number + 1, round_count=0)  # This call replays no round.
    await cosign_head(client, directory, history, empty_summary)
    return round_number


def describe_lost_rounds(summary: ReplaySummary) -> str:
    return f"rounds {', '.join(map(str, summary.lost_rounds))} were lost in a restore and cannot be rechecked"


def record_cosignatures(summary: ReplaySummary, cosignatures: Sequence[Cosignature]) -> ReplaySummary:
    return replace(summary, cosigned_rounds=dict(sorted((item.auditor, item.round_number) for item in cosignatures)))


@dataclass(frozen=True)
class MemberReplay:
    client: PoolClient
    directory: Path  # Of the member's credentials.
    recomputer: Recomputer
    expectations: Expectations
    authority_cache: AuthorityCache | None = None

    async def replay_rounds(
        self, first_round: int = 1, last_round: int | None = None, on_progress: ProgressCallback | None = None
    ) -> ReplaySummary:
        """Raises ``IntegrityError`` with the first difference. An auditor otherwise cosigns the head."""
        client, role = self.client, (await self.client.get_member()).role
        site = SiteReplay(client, self.directory) if role == Role.SITE else None
        history = await fetch_history(client, first_round, last_round)
        if site is None:
            summary = await replay_live_history(
                client,
                self.recomputer,
                history,
                on_progress,
                self.authority_cache,
                self.expectations.allows_lost_rounds,
            )
        else:
            summary = await self._replay_site(site, history, last_round is None, on_progress)
        cosignatures = await self.expectations.check_replay(client, history, summary)
        if role == Role.AUDITOR:
            cosignatures.append(await cosign_head(client, self.directory, history, summary))
        elif role == Role.SITE:
            required_keys = {public_key.strip().lower() for public_key in self.expectations.auditor_keys}
            trusted = [item for item in cosignatures if not required_keys or item.public_key in required_keys]
            summary = replace(summary, unchecked=(*summary.unchecked, *list_uncosigned_rounds(summary, trusted)))
        return record_cosignatures(summary, cosignatures)

    async def _replay_site(
        self, site: SiteReplay, history: PoolHistory, is_complete: bool, on_progress: ProgressCallback | None
    ) -> ReplaySummary:
        """A site's extracts are not signed, so a difference stands only once a majority of the nodes has given one."""
        connection = self.client.connection
        for _ in range(connection.count_majority_attempts() - 1):
            try:
                return await site.copy().replay_history(self.recomputer, history, is_complete, on_progress)
            except IntegrityError as error:
                node_url = connection.node_urls[connection.node_index]
                logger.warning("repeating the replay with another node", node=node_url, cause=str(error))
                connection.leave_node(connection.node_index)
        return await site.replay_history(self.recomputer, history, is_complete, on_progress)
