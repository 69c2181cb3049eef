"""A pool's signed revisions and round results, which bundles, backups and replay start from."""

from collections.abc import Callable

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.client.transport import PoolClient
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Digest, Message
from coframe.protocol.errors import CoframeError, Reason, UnavailableError
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.pool_log import DISCONTINUITIES_PATH, Discontinuity
from coframe.protocol.rounds import Revision, RoundReport, RoundResult, Submission
from coframe.protocol.signatures import Signed
from coframe.protocol.trust import TrustChain, TrustRoot

ProgressCallback = Callable[[int, int], None]
"""Receives the completed and the total number of rounds, blobs or deltas."""


class PoolHistory(Message, frozen=True):
    """The results of consecutive rounds, and every revision from the genesis to the head after the last of them."""

    pool: Digest
    revisions: tuple[Signed[Revision], ...]
    results: tuple[Signed[RoundResult], ...]
    discontinuities: tuple[Signed[Discontinuity], ...] | UnsetType = UNSET  # All of the pool's, if it has any.
    trust: TrustChain | UnsetType = UNSET  # In which every signer's key is valid. UNSET if the nodes shared one key.

    def list_discontinuities(self) -> list[Discontinuity]:
        return [signed.message for signed in self.discontinuities or ()]

    def build_trust_root(self) -> TrustRoot:
        """Verify ``trust``. In a pool that once shared its key, only a known fingerprint authenticates its root."""
        return TrustRoot.from_confirmed_chain(self.pool, self.trust or None)

    @property
    def first_round(self) -> int:
        return self.results[0].message.round_number if self.results else 1

    @property
    def last_round(self) -> int:
        return self.first_round + len(self.results) - 1


def list_genesis_blobs(history: PoolHistory) -> list[BlobRef]:
    genesis = history.revisions[0].message
    return [genesis.config, genesis.weights]


def is_round_lost(result: RoundResult) -> bool:
    """Return whether the round ran after the backup that the pool was restored from. Its report is a placeholder."""
    return result.skip is not None and result.skip.reason == Reason.ROUND_LOST


def is_round_aborted(ended: RoundReport | RoundResult) -> bool:
    return ended.skip is not None and ended.skip.reason == Reason.ROUND_ABORTED


def is_recomputable(submission: Submission) -> bool:
    """Return False if the verdict records a failure of the nodes, which may have lost the submission's blobs."""
    return submission.verdict.refusal is None or submission.verdict.refusal.reason != Reason.EVALUATION_FAILED


def list_decided_submissions(report: RoundReport) -> list[Submission]:
    """Return those of an aborted round whose recomputable verdicts preceded the abort."""
    submissions = filter(is_recomputable, report.submissions)
    return [
        item
        for item in submissions
        if item.verdict.refusal is None or item.verdict.refusal.reason != Reason.ROUND_ABORTED
    ]


def list_verdict_inputs(report: RoundReport, config: PoolConfig) -> list[BlobRef]:
    """Return what a replay of an aborted round reads beside its records. The pool may have lost any of it."""
    submitted = [blob for submission in list_decided_submissions(report) for blob in submission.list_blobs()]
    return [config.assets, report.record.base_weights, *submitted] if submitted else []


def list_replayed_blobs(report: RoundReport) -> list[BlobRef]:
    """Return the blobs that ``report`` names and that a replay from all deltas requires."""
    if is_round_aborted(report):
        return report.record.list_records()
    submissions = filter(is_recomputable, report.submissions)
    submitted = (blob for submission in submissions for blob in submission.list_blobs())
    return [*report.list_shared_blobs(), *report.list_fill_blobs(), *submitted]


async def fetch_history(client: PoolClient, first_round: int = 1, last_round: int | None = None) -> PoolHistory:
    """Return the ended rounds from ``first_round`` to ``last_round``; None means the newest."""
    if last_round is not None and last_round < first_round:
        raise CoframeError(f"the last round, {last_round}, is before the first round, {first_round}")
    while True:  # A rotation during the download may revoke a key that has signed its start.
        trust_root = await client.update_trust_root()
        history = await _fetch_signed_history(client, first_round, last_round)
        if client.trust_root.trust_version == trust_root.trust_version:
            return replace(history, trust=trust_root.chain or UNSET)


async def _fetch_signed_history(client: PoolClient, first_round: int, last_round: int | None) -> PoolHistory:
    results = await client.list_results(first_round, None if last_round is None else last_round - first_round + 1)
    required_round = last_round or (first_round if first_round > 1 else 0)
    if (results[-1].message.round_number if results else 0) < required_round:
        raise CoframeError(f"round {required_round} has not ended")
    revision_count = 1 + (results[-1].message.head_revision if results else 0)
    revisions = await client.list_revisions(0, revision_count)
    if len(revisions) < revision_count:
        raise UnavailableError(f"the node has {len(revisions)} revisions, expected {revision_count}")
    history = PoolHistory(client.credentials.identity.pool_id, tuple(revisions), tuple(results))
    return replace(history, discontinuities=await fetch_discontinuities(client) or UNSET)


async def fetch_discontinuities(client: PoolClient) -> tuple[Signed[Discontinuity], ...]:
    return await client.request("GET", DISCONTINUITIES_PATH, tuple[Signed[Discontinuity], ...])
