"""The root exception and the stable reason codes."""

import re
from enum import StrEnum
from typing import Self


class Reason(StrEnum):
    """Why a request or a delta was refused, or a round was skipped. The values are stable."""

    # A refused request changes nothing.
    MALFORMED_REQUEST = "malformed_request"
    REQUEST_TOO_LARGE = "request_too_large"
    UNAUTHENTICATED = "unauthenticated"
    FORBIDDEN = "forbidden"
    NOT_FOUND = "not_found"
    CONFLICT = "conflict"
    STALE_POSITION = "stale_position"  # The parameter ``after`` is not the pool's request hash.
    APPROVAL_REQUIRED = "approval_required"  # The request is stored, and applies once another administrator agrees.
    SECRET_WITHHELD = "secret_withheld"  # The end of the skipped round is not final yet.
    INVALID_SIGNATURE = "invalid_signature"
    NOT_ON_ROSTER = "not_on_roster"
    SUSPENDED = "suspended"
    STALE_PARENT = "stale_parent"
    WRONG_ROUND = "wrong_round"
    LATE = "late"
    CONFLICTING_COMMITMENT = "conflicting_commitment"
    CONFLICTING_ANSWER = "conflicting_answer"
    PAYLOAD_HASH_MISMATCH = "payload_hash_mismatch"
    UPLOAD_LIMIT = "upload_limit"

    # The same request can succeed later or on another node.
    OFFSET_MISMATCH = "offset_mismatch"
    RATE_LIMITED = "rate_limited"
    NODE_BUSY = "node_busy"
    STORAGE_FULL = "storage_full"
    UNAVAILABLE = "unavailable"

    # Verdicts on a saved delta.
    AUDIT_FAILED = "audit_failed"
    AUDIT_TIMEOUT = "audit_timeout"
    INVALID_FRAME = "invalid_frame"
    OUT_OF_RANGE = "out_of_range"
    PROBE_MISMATCH = "probe_mismatch"
    RESIDUAL_LIMIT = "residual_limit"
    VALIDATION_LIMIT = "validation_limit"
    ROUND_TIMEOUT = "round_timeout"  # The round's time ran out while the coordinator owed the site time.
    KEY_WITHDRAWN = "key_withdrawn"  # An administrator revoked or replaced the key during the audit. No offense.
    EVALUATION_FAILED = "evaluation_failed"  # The evaluation raised an error on the nodes.

    # Skipped rounds.
    BELOW_QUORUM = "below_quorum"
    REGRESSION = "regression"
    ROUND_ABORTED = "round_aborted"  # By an administrator. Also the verdict of each undecided delta.
    ROUND_LOST = "round_lost"  # The round ran after the backup that the pool was restored from.

    @classmethod
    def _missing_(cls, value: object) -> Self | None:
        """Keep a code that a later release added. It equals no member, and encodes to the same text."""
        if not isinstance(value, str) or not re.fullmatch(r"[a-z][a-z0-9_]{0,63}", value):
            return None
        reason = str.__new__(cls, value)
        reason._name_, reason._value_ = value.upper(), value
        return reason

    @property
    def is_retryable(self) -> bool:
        return self in (
            Reason.OFFSET_MISMATCH,
            Reason.RATE_LIMITED,
            Reason.NODE_BUSY,
            Reason.STORAGE_FULL,
            Reason.UNAVAILABLE,
        )


class CoframeError(Exception):
    """Root of every error that Coframe raises on purpose. The message names the cause."""


class RefusalError(CoframeError):
    """An error with a stable reason code. The message gives the measured value and the limit."""

    def __init__(self, reason: Reason, message: str) -> None:
        super().__init__(reason, message)
        self.reason = reason
        self.message = message

    def __str__(self) -> str:
        return f"{self.reason}: {self.message}"


class UnavailableError(RefusalError):
    """The coordinator could not complete an operation. A write may still have taken effect; retry it."""

    def __init__(self, message: str, reason: Reason = Reason.UNAVAILABLE) -> None:
        """``reason`` must be retryable."""
        super().__init__(reason, message)
        self.args = (message,)


class IntegrityError(CoframeError):
    """Stored or downloaded data does not match its hash, its signature or its recomputation."""
