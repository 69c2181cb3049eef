"""Checks one copy of the metadata before a recovery makes it every node's copy."""

from collections.abc import Mapping
from itertools import pairwise
from typing import TypeVar

from coframe.node.state import ledger
from coframe.protocol.encoding import Message, decode_message, hash_message
from coframe.protocol.errors import IntegrityError, RefusalError
from coframe.protocol.members import Member
from coframe.protocol.rounds import Revision, RoundResult, hash_round_secret

MessageT = TypeVar("MessageT", bound=Message)


def _decode_records(records: Mapping[str, bytes], prefix: str, message_type: type[MessageT]) -> list[MessageT]:
    try:
        return [decode_message(records[key], message_type) for key in sorted(records) if key.startswith(prefix)]
    except RefusalError as error:
        raise IntegrityError(f"a record under {prefix!r} is damaged: {error.message}") from error


def check_records(records: Mapping[str, bytes]) -> None:
    """Raise ``IntegrityError`` if the chain, the results, the round's secret and the members contradict each other."""
    revisions = _decode_records(records, ledger.REVISION_PREFIX, Revision)
    hashes = {revision.number: hash_message(revision) for revision in revisions}
    references = [(parent.number, child.parent_hash) for parent, child in pairwise(revisions)]
    for result in _decode_records(records, ledger.RESULT_PREFIX, RoundResult):
        references.append((result.head_revision, result.head_hash))
    for number, expected in references:
        if hashes.get(number) != expected:
            raise IntegrityError(f"the stored revision {number} has hash {hashes.get(number)}, expected {expected}")
    for state in _decode_records(records, ledger.STATE_KEY, ledger.RoundState):
        # The report would publish a damaged secret, and the round would fail every replay.
        record = state.record if state.phase != "ended" else None
        if record is not None and (state.secret is None or hash_round_secret(state.secret) != record.secret_hash):
            raise IntegrityError(
                f"the stored secret of round {record.round_number} lacks the hash {record.secret_hash}"
            )
    for member in _decode_records(records, ledger.MEMBER_PREFIX, Member):
        if member.public_key and records.get(ledger.MEMBER_KEY_PREFIX + member.public_key) != member.name.encode():
            raise IntegrityError(f"the stored member {member.name!r} has key {member.public_key}, which is not its own")
