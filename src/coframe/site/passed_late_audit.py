"""The site's newest passed late audit, which it keeps until a report has listed it. I/O errors fail no round."""

from contextlib import suppress
from pathlib import Path

from coframe.protocol.encoding import Message
from coframe.protocol.errors import CoframeError
from coframe.protocol.pool_log import Epoch
from coframe.protocol.rounds import Commitment, PassSignatures
from coframe.storage.record_file import read_record, write_record

LATE_AUDIT_FILE_NAME = "late-audit.json"


class PassedLateAudit(Message, frozen=True):
    commitment: Commitment
    answers: tuple[bytes, ...]
    epoch: Epoch | None  # The pool recorded the pass in this epoch or a later one.
    signatures: PassSignatures | None  # None in a pool of one region.


def load_late_audit(work_directory: Path) -> PassedLateAudit | None:
    with suppress(OSError, CoframeError):
        return read_record(work_directory / LATE_AUDIT_FILE_NAME, PassedLateAudit)
    return None


def save_late_audit(work_directory: Path, audit: PassedLateAudit | None) -> None:
    with suppress(OSError):
        if audit is None:
            (work_directory / LATE_AUDIT_FILE_NAME).unlink()
        else:
            write_record(work_directory / LATE_AUDIT_FILE_NAME, audit)
