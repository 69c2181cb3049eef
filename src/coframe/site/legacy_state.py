"""Reads the ``state.json`` of releases up to 0.4.0, which has no checksum of its whole content."""

from typing import Any

import msgspec

from coframe.protocol.encoding import encode_message, hash_bytes

_KEYS = ("head", "record", "last_committed_round", "commitment_times_ms", "pending", "version")


def _hash_values(*values: object) -> str:
    return hash_bytes(encode_message(values))


def _find_defect(fields: dict[str, Any]) -> str | None:
    """Check the unsigned fields, against the checksums of release 0.4.0 and against the signed fields."""
    last_round, pending, checksums = fields["last_committed_round"], fields["pending"], fields.pop("checksums", None)
    if checksums is not None and checksums["round_number"] >= last_round:  # Otherwise 0.3.0 made the last commitment.
        times = fields["commitment_times_ms"], fields.get("node_commitment_time_ms")
        if checksums["times"] != _hash_values(last_round, *times):
            return "a commitment's time or round does not match its checksum"
        if pending is not None and checksums["transition_count"] != _hash_values(pending.get("transition_count")):
            return "the pending transition_count does not match its checksum"
    if fields["record"] is not None and last_round > (number := fields["record"]["message"]["round_number"]):
        return f"last_committed_round is {last_round}, expected at most {number}"
    if pending is not None and last_round != (number := pending["record"]["message"]["round_number"]):
        return f"last_committed_round is {last_round}, expected {number}"
    return None


def decode_legacy_state(data: bytes) -> msgspec.Raw:
    """Return the fields without ``checksums``. Raises ``ValueError`` if they are inconsistent."""
    fields = msgspec.json.decode(data, type=dict[str, Any])
    if missing_keys := [key for key in _KEYS if key not in fields]:
        raise ValueError(f"it lacks the key {missing_keys[0]!r}, so Coframe may not have written it")
    try:
        defect = _find_defect(fields)
    except (AttributeError, KeyError, TypeError) as error:
        defect = f"a field is invalid: {error!r}"
    if defect is not None:
        raise ValueError(defect)
    return msgspec.Raw(encode_message(fields))
