"""Checks a commitment against its round, before it takes the site's slot."""

from coframe.formats import get_round_format
from coframe.node.state.ledger import RoundState
from coframe.node.state.records import Records
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.rounds import Commitment
from coframe.protocol.signatures import Signed, verify_message


async def check_commitment(records: Records, state: RoundState, signed: Signed[Commitment]) -> None:
    commitment, record = signed.message, state.require_record()
    participant, round_number = commitment.participant, record.round_number
    public_key = (await records.get_roster(record.roster)).public_keys.get(participant)
    if public_key is None:
        standing = (await records.get_standings(state)).get(participant)
        if standing is not None and standing.suspended_until_round >= round_number:
            raise RefusalError(
                Reason.SUSPENDED,
                f"{participant!r} is suspended through round {standing.suspended_until_round} for a failed or "
                f"abandoned audit in round {standing.last_offense_round}; this is round {round_number}",
            )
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
    config = await records.get_config(record.config)
    round_format = get_round_format(config.version)
    if commitment.payload_size > (limit := round_format.get_payload_size(config)):
        message = f"payload_size is {commitment.payload_size}, expected {limit} at most"
        raise RefusalError(Reason.REQUEST_TOO_LARGE, message)
    round_format.combining.check_payload_size(config.model, config.recipe, commitment.payload_size)
