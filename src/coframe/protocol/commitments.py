"""Ties a signed commitment to its round. The node that pins it checks this, and so does each node that combines it."""

from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.members import Roster
from coframe.protocol.rounds import Commitment, RoundRecord
from coframe.protocol.signatures import Signed, verify_message


def verify_commitment(record: RoundRecord, roster: Roster, signed: Signed[Commitment]) -> None:
    """Raise ``RefusalError`` unless a site of ``roster`` has signed the commitment for the round of ``record``."""
    commitment, participant, round_number = signed.message, signed.message.participant, record.round_number
    if (public_key := roster.public_keys.get(participant)) is None:
        message = f"{participant!r} was not enrolled when round {round_number} opened; it can join the next round"
        raise RefusalError(Reason.NOT_ON_ROSTER, message)
    verify_message(signed, public_key)
    if commitment.parent_revision != record.parent_revision:
        raise RefusalError(
            Reason.STALE_PARENT,
            f"commitment names parent revision {commitment.parent_revision}, "
            f"but round {round_number} expects {record.parent_revision}",
        )
    if commitment.round_record_hash != (record_hash := hash_message(record)):
        raise RefusalError(
            Reason.WRONG_ROUND,
            f"commitment names round record {commitment.round_record_hash}, but round {round_number} has {record_hash}",
        )
    if commitment.round_number != round_number:
        message = f"commitment names round {commitment.round_number}, expected {round_number}"
        raise RefusalError(Reason.WRONG_ROUND, message)
