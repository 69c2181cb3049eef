"""What each outcome of a round means for a site's operator."""

import errno
from typing import NamedTuple

from coframe.audit.disclosure import DisclosureError
from coframe.audit.ranges import TraceRangeError
from coframe.model.variety import InsufficientVarietyError
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.gate_config import FULL_WEIGHT, Measurements
from coframe.site.evidence import Violation
from coframe.site.state import DISCLOSURE_LIMIT_CODE, LOCAL_ERROR_CODE, HistoryEntry

ACCEPTED_CODE = "accepted"
INSUFFICIENT_VARIETY_CODE = "insufficient_variety"
TRACE_RANGE_CODE = "trace_range"
DAMPED_WEIGHT_LIMIT = FULL_WEIGHT // 4  # The default `no_gain_weight`, which an honest delta can get.
DISK_FULL_ADVICE = "Free space on the disk of the site's directory; the site continues by itself."
_DISK_FULL_PREFIXES = (f"[Errno {errno.ENOSPC}]", f"[Errno {errno.EDQUOT}]")
_CHECK_INSTALLATION = "Run the same Coframe version as the pool, and test this machine's memory and disk."
_CHECK_LOGS = (
    "Check the camera and action keys with `coframe data inspect`, and that the actions have the pool's order, "
    "units and signs. Logs of only a few episodes also overfit; add more."
)
_SEND_EVIDENCE = "Send the file with the proof to the pool's administrator and its other members."
_ADVICE = {
    Reason.LATE: (
        "If this recurs while the site is running, its log shows whether the download, the training or the upload "
        "takes the time. Raise download_mbit_s, thread_count or upload_mbit_s in site.toml accordingly."
    ),
    Reason.NOT_ON_ROSTER: (
        "A new site or key takes part from the next round. If this recurs, the site is suspended: ask the "
        "administrator to reinstate it."
    ),
    Reason.SUSPENDED: "Wait for the suspension to end, or ask the administrator to reinstate the site.",
    Reason.AUDIT_TIMEOUT: "Keep the site running and connected after an upload. Unanswered audits suspend it.",
    Reason.AUDIT_FAILED: f"{_CHECK_INSTALLATION} A failed audit suspends the site.",
    Reason.PROBE_MISMATCH: _CHECK_INSTALLATION,
    Reason.OUT_OF_RANGE: _CHECK_INSTALLATION,
    Reason.PAYLOAD_HASH_MISMATCH: _CHECK_INSTALLATION,
    Reason.INVALID_FRAME: _CHECK_INSTALLATION,
    Reason.RESIDUAL_LIMIT: _CHECK_LOGS,
    Reason.VALIDATION_LIMIT: _CHECK_LOGS,
    Reason.ROUND_LOST: "The nodes started from disks or a backup that predate this round. No action is needed.",
    Reason.REQUEST_TOO_LARGE: (
        "Raise the body size limit of the proxy in front of the nodes (in nginx, client_max_body_size). Unanswered "
        "audits suspend the site."
    ),
    Reason.UPLOAD_LIMIT: "The upload restarted too often. Check the network path and the proxy's limits.",
    Reason.CONFLICTING_COMMITMENT: "Another process has this site's key. Stop it, or run `coframe site rotate-key`.",
    DISCLOSURE_LIMIT_CODE: "Review `coframe site disclosure` before you edit a limit in site.toml and apply it.",
    Reason.ROUND_TIMEOUT: (
        "A fault of the pool delayed the audit until its time ran out. It is no offense once the site has answered "
        "after the round. If this recurs, tell the administrator."
    ),
    Reason.KEY_WITHDRAWN: "The administrator revoked or replaced this site's key during the audit. It is no offense.",
    Reason.ROUND_ABORTED: "The administrator aborted the round. No action is needed.",
    Reason.EVALUATION_FAILED: "The nodes failed to evaluate the delta. Ask the administrator to read their logs.",
    Reason.STORAGE_FULL: (
        "The pool's nodes are out of disk space. Ask the administrator to add space, or to configure retention or an "
        "archive."
    ),
    Reason.BELOW_QUORUM: "Too few other sites took part. If this recurs, ask the administrator who is missing.",
    Reason.REGRESSION: (
        "The combined update made the model worse. If this recurs, ask the administrator to run `coframe pool explain`."
    ),
    INSUFFICIENT_VARIETY_CODE: (
        "Nothing was sent. Check with `coframe data preview` that the camera and the actions change, and add "
        "recordings in which the robot moves."
    ),
    TRACE_RANGE_CODE: (
        "Nothing was sent. Check that the camera's exposure resembles that of the pool's public logs. If it does, ask "
        "the administrator to lower recipe.step_size."
    ),
    LOCAL_ERROR_CODE: "Fix the cause on this machine; the site tries again in the next round.",
    Violation.DROPPED_DELTA: _SEND_EVIDENCE,
    Violation.INVALID_REPORT: _SEND_EVIDENCE,
}
_DEFAULT_ADVICE = "The site tries again in the next round. If this recurs, tell the administrator."


class EntrySummary(NamedTuple):
    code: str  # Stable.
    message: str
    advice: str


def classify_failure(failure: Exception) -> tuple[str, str]:
    """Return the ``error_code`` and ``error_message`` of a history entry."""
    if isinstance(failure, RefusalError):
        return str(failure.reason), failure.message
    if isinstance(failure, InsufficientVarietyError):
        return INSUFFICIENT_VARIETY_CODE, str(failure)
    if isinstance(failure, TraceRangeError):
        return TRACE_RANGE_CODE, str(failure)
    return DISCLOSURE_LIMIT_CODE if isinstance(failure, DisclosureError) else LOCAL_ERROR_CODE, str(failure)


def summarize_entry(entry: HistoryEntry) -> EntrySummary:
    if entry.is_abandoned:
        message = "the pool lost this round when its nodes were restarted or restored, and did not keep its outcome"
        return EntrySummary(Reason.ROUND_LOST, message, get_advice(Reason.ROUND_LOST))
    verdict = entry.verdict
    # An error is no cause if the delta was accepted after all, or if the pool ended or lost the round.
    is_error_irrelevant = (
        verdict is not None
        and entry.error_code not in list(Violation)
        and (entry.error_code == Reason.LATE or verdict.refusal is None or verdict.refusal.reason == Reason.ROUND_LOST)
    )
    if entry.error_code is not None and not is_error_irrelevant:
        message = entry.error_message or ""
        advice = DISK_FULL_ADVICE if message.startswith(_DISK_FULL_PREFIXES) else get_advice(entry.error_code)
        if verdict is not None and verdict.refusal is not None:
            message += f"; the pool's verdict is {verdict.refusal.reason}: {verdict.refusal.message}"
            advice += f" {get_advice(verdict.refusal.reason)}"
        return EntrySummary(entry.error_code, message, advice)
    if entry.verdict is None:
        return EntrySummary(Reason.LATE, "the round ended before a delta was saved", get_advice(Reason.LATE))
    if (refusal := entry.verdict.refusal) is not None:
        return EntrySummary(refusal.reason, refusal.message, get_advice(refusal.reason))
    advice_by_message = {}
    if entry.skip is not None:
        advice_by_message[f"the round was skipped: {entry.skip.message}"] = get_advice(entry.skip.reason)
    if (measurements := entry.verdict.measurements) is not None and is_damped(measurements):
        message = f"the delta was damped to weight {measurements.weight / FULL_WEIGHT:.3f}"
        if measurements.reputation and measurements.reputation < FULL_WEIGHT:
            message += f", with a limit of {measurements.reputation / FULL_WEIGHT:.3f} for its earlier deltas"
        advice_by_message[message] = _CHECK_LOGS
    return EntrySummary(ACCEPTED_CODE, "; ".join(advice_by_message), " ".join(advice_by_message.values()))


def is_damped(measurements: Measurements) -> bool:
    return 0 < measurements.earned_weight < DAMPED_WEIGHT_LIMIT


def get_advice(code: str) -> str:
    return _ADVICE.get(code, _DEFAULT_ADVICE)
