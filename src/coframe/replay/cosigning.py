"""Cosignatures: an auditor signs the head that its replay reached, and other members check theirs against it."""

from collections.abc import Collection, Sequence
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from coframe.client.credentials import Credentials
from coframe.client.transport import PoolClient
from coframe.protocol.cosignatures import Cosignature
from coframe.protocol.encoding import encode_message, hash_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.pool_log import Discontinuity
from coframe.protocol.signatures import Signed, verify_message
from coframe.replay.discontinuities import is_abandoned
from coframe.replay.history_checks import check_chain, locate_errors, require_equal
from coframe.replay.pool_history import PoolHistory, fetch_history
from coframe.replay.verification import ReplaySummary
from coframe.storage.files import read_message_file, write_file_atomically

COSIGNATURE_FILE_NAME = "cosignature.json"


def load_own_cosignature(directory: Path, credentials: Credentials) -> Signed[Cosignature] | None:
    """Return the auditor's newest cosignature. It can be from an earlier key."""
    path = directory / COSIGNATURE_FILE_NAME
    if not path.exists():
        return None
    signed = read_message_file(path, Signed[Cosignature])
    with locate_errors(f"{path} is damaged"):
        cosignature = verify_message(signed, signed.message.public_key)
    if (cosignature.pool, cosignature.auditor) != (credentials.identity.pool_id, credentials.name):
        raise IntegrityError(
            f"{path} is of auditor {cosignature.auditor!r} in pool {cosignature.pool[:16]}, expected "
            f"{credentials.name!r} in pool {credentials.identity.pool_id[:16]}; move it out of the directory"
        )
    return signed


async def cosign_head(client: PoolClient, directory: Path, history: PoolHistory, summary: ReplaySummary) -> Cosignature:
    """Sign and publish the head of ``summary``, unless the auditor has signed a later round. Return its newest.

    Raises ``IntegrityError`` if ``history`` contradicts what the auditor signed before.
    """
    credentials, signed = client.credentials, load_own_cosignature(directory, client.credentials)
    signed_round, unchecked_count = 0, 0
    if signed is not None:
        previous = await check_cosignature(client, history, signed)
        signed_round, unchecked_count = previous.round_number, previous.unchecked_round_count
    if signed is None or summary.last_round >= signed_round:
        if summary.first_round == 1:
            signed_round, unchecked_count = 0, 0
        unchecked_count += max(0, summary.first_round - 1 - signed_round)
        unchecked_count += sum(
            round_number > signed_round for round_number in {*summary.lost_rounds, *summary.unchecked_rounds}
        )
        signer = summary.pool, credentials.name, credentials.key.public_key
        cosignature = Cosignature(
            *signer, summary.last_round, summary.head_revision, summary.head_hash, unchecked_count
        )
        cosignature = replace(cosignature, discontinuity_count=len(summary.discontinuities) or UNSET)
        signed = credentials.key.sign_message(cosignature)
        # The file precedes the publication, so that the auditor never signs both sides of a fork.
        write_file_atomically(directory / COSIGNATURE_FILE_NAME, encode_message(signed))
    if signed.message.public_key == credentials.key.public_key:
        await client.put_cosignature(signed)
    return signed.message


def is_cosignature_abandoned(discontinuities: Sequence[Discontinuity], cosignature: Cosignature) -> bool:
    later = discontinuities[cosignature.discontinuity_count or 0 :]
    return is_abandoned(later, cosignature.head_revision, cosignature.round_number)


async def check_cosignature(
    client: PoolClient | None, history: PoolHistory, signed: Signed[Cosignature]
) -> Cosignature:
    """Raise ``IntegrityError`` unless the cosigned head and that of ``history`` are on one chain.

    Return the cosignature, up to the round for which it vouches.
    ``client`` supplies the chain up to a cosigned round after the end of ``history``.
    """
    with locate_errors(f"the cosignature of auditor {signed.message.auditor!r}"):
        cosignature = verify_message(signed, signed.message.public_key)
        require_equal("the pool", cosignature.pool, history.pool)
        if is_cosignature_abandoned(history.list_discontinuities(), cosignature):
            return replace(cosignature, round_number=0, unchecked_round_count=0)
        round_number, revisions = cosignature.round_number, history.revisions
        if round_number > history.last_round:
            if client is None or not await client.list_results(round_number, 1):
                raise IntegrityError(f"it is for round {round_number}, but the history ends before that round")
            check_chain(later := await fetch_history(client, round_number, round_number))
            if [item.message for item in later.revisions[: len(revisions)]] != [item.message for item in revisions]:
                raise IntegrityError(f"the chain of round {round_number} does not extend the replayed chain")
            revisions = later.revisions
        # A restore can open skipped rounds again. If one has published since, the auditor has not checked it.
        later_revisions = [item.message for item in revisions[cosignature.head_revision :][:2]]
        is_reopened = len(later_revisions) == 2 and later_revisions[1].round_number <= round_number
        if is_reopened and hash_message(later_revisions[0]) == cosignature.head_hash:
            return replace(cosignature, round_number=later_revisions[0].round_number)
        head = next(item.message for item in reversed(revisions) if item.message.round_number <= round_number)
        if (cosignature.head_revision, cosignature.head_hash) != (head.number, hash_message(head)):
            raise IntegrityError(
                f"it has another head after round {round_number}: revision {cosignature.head_revision} "
                f"({cosignature.head_hash}), expected revision {head.number} ({hash_message(head)})"
            )
        return cosignature


def list_uncosigned_rounds(summary: ReplaySummary, cosignatures: Sequence[Cosignature]) -> list[str]:
    """Describe the rounds of ``summary`` for which none of ``cosignatures`` vouches."""
    newest = max(cosignatures, key=lambda item: (item.round_number, -item.unchecked_round_count), default=None)
    first_round, gaps = max(summary.first_round, newest.round_number + 1 if newest else 1), []
    if first_round <= summary.last_round:
        gaps.append(f"rounds {first_round} to {summary.last_round} against a cosignature: no auditor has signed them")
    if newest is not None and newest.unchecked_round_count:
        gaps.append(f"{newest.unchecked_round_count} rounds that auditor {newest.auditor!r} did not recompute either")
    return gaps


def require_auditors(summary: ReplaySummary, cosignatures: Sequence[Cosignature], public_keys: Collection[str]) -> None:
    for public_key in public_keys:
        round_number = max((item.round_number for item in cosignatures if item.public_key == public_key), default=0)
        if round_number < summary.last_round:
            raise IntegrityError(
                f"auditor key {public_key} has cosigned {round_number} rounds, expected {summary.last_round}; "
                "if the auditor is only behind, pass --last-round"
            )
