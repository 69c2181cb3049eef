"""Named points between durable steps, at which a fault test can stop a node.

They do nothing unless the environment variable ``COFRAME_CRASH_POINT_DIRECTORY`` is set. To arm a point, create an
empty file with the point's name in that directory. The first process to reach the point renames the file to
``NAME.reached.PID``, where PID is its own id, and stops itself with SIGSTOP. The test then kills or resumes the node.
A file with the name of an ``InjectedFault`` makes the node compute wrongly for as long as it exists.
"""

import os
import signal
import threading
from enum import StrEnum
from pathlib import Path

CRASH_POINT_DIRECTORY_VARIABLE = "COFRAME_CRASH_POINT_DIRECTORY"
_DIRECTORY = os.environ.get(CRASH_POINT_DIRECTORY_VARIABLE)


class CrashPoint(StrEnum):
    AFTER_ROSTER_STORED = "after_roster_stored"
    AFTER_ROUND_OPENED = "after_round_opened"
    AFTER_COMMITMENT_PINNED = "after_commitment_pinned"
    BEFORE_BLOB_FSYNC = "before_blob_fsync"
    AFTER_BLOB_FSYNC = "after_blob_fsync"
    AFTER_BLOB_RENAME = "after_blob_rename"
    AFTER_PAYLOAD_STORED = "after_payload_stored"
    AFTER_SLOT_SAVED = "after_slot_saved"
    AFTER_ANSWER_STORED = "after_answer_stored"
    AFTER_ANSWER_RECORDED = "after_answer_recorded"
    AFTER_DELTA_ACCUMULATED = "after_delta_accumulated"
    AFTER_VERDICT_RECORDED = "after_verdict_recorded"
    AFTER_ROUND_CLOSED = "after_round_closed"
    AFTER_ROUND_SEALED = "after_round_sealed"
    AFTER_STRIPE_COMBINED = "after_stripe_combined"
    AFTER_REVISION_STORED = "after_revision_stored"
    AFTER_REPORT_STORED = "after_report_stored"
    AFTER_ROUND_ENDED = "after_round_ended"


class InjectedFault(StrEnum):
    WRONG_VERDICTS = "wrong_verdicts"
    WRONG_SUM = "wrong_sum"


def is_fault_injected(fault: InjectedFault) -> bool:
    return _DIRECTORY is not None and Path(_DIRECTORY, fault).exists()


def reach_crash_point(point: StrEnum) -> None:
    if _DIRECTORY is None:
        return
    try:
        Path(_DIRECTORY, point).rename(Path(_DIRECTORY, f"{point}.reached.{os.getpid()}"))
    except FileNotFoundError:
        return
    # A signal to the calling thread stops it before it executes the next durable step.
    signal.pthread_kill(threading.get_ident(), signal.SIGSTOP)
