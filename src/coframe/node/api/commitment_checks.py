"""Checks a commitment against its round, before it takes the site's slot."""

from coframe.formats import get_round_format
from coframe.node.state.ledger import RoundState
from coframe.node.state.records import Records
from coframe.protocol.challenges import FIRST_LATE_AUDIT_VERSION
from coframe.protocol.commitments import verify_commitment
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.rounds import Commitment
from coframe.protocol.signatures import Signed


async def check_commitment(records: Records, state: RoundState, signed: Signed[Commitment]) -> None:
    commitment, record = signed.message, state.require_record()
    participant, round_number = commitment.participant, record.round_number
    roster = await records.get_roster(record.roster)
    if participant not in roster.public_keys:
        standing = (await records.get_standings(state)).get(participant)
        if standing is not None and standing.suspended_until_round >= round_number:
            raise RefusalError(
                Reason.SUSPENDED,
                f"{participant!r} is suspended through round {standing.suspended_until_round} for a failed or "
                f"abandoned audit in round {standing.last_offense_round}; this is round {round_number}",
            )
    verify_commitment(record, roster, signed)
    config = await records.get_config(record.config)
    round_format = get_round_format(config.version)
    if isinstance(commitment.approves_base, str) and not round_format.combining.has_objections:
        message = (
            f"approves_base is {commitment.approves_base!r}, expected a boolean in format version {config.version}"
        )
        raise RefusalError(Reason.MALFORMED_REQUEST, message)
    if commitment.late_audit_signatures and config.version < FIRST_LATE_AUDIT_VERSION:
        message = f"late_audit_signatures is set, but format version {config.version} has no late audits"
        raise RefusalError(Reason.MALFORMED_REQUEST, message)
    if commitment.payload_size > (limit := round_format.get_payload_size(config)):
        message = f"payload_size is {commitment.payload_size}, expected {limit} at most"
        raise RefusalError(Reason.REQUEST_TOO_LARGE, message)
    round_format.combining.check_payload_size(config.model, config.recipe, commitment.payload_size)
