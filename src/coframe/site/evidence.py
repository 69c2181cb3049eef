"""Signed messages that prove that the pool broke a promise."""

from enum import StrEnum
from pathlib import Path

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.protocol.encoding import HashedMessage, RoundVersion, encode_message, hash_message
from coframe.protocol.entry_proofs import EntryProof
from coframe.protocol.errors import IntegrityError
from coframe.protocol.pool_log import LogHead
from coframe.protocol.report_proofs import ReportProof
from coframe.protocol.rounds import Receipt, Revision, RoundRecord, RoundReport, RoundResult
from coframe.protocol.signatures import Signed
from coframe.protocol.tolerant_decoding import decode_tolerantly
from coframe.storage.files import create_directory, read_message_file, write_file_atomically

EVIDENCE_DIRECTORY_NAME = "evidence"
MAX_FILES_PER_VIOLATION = 100


class Violation(StrEnum):
    FORK = "fork"
    REISSUED_ROUND = "reissued_round"
    DROPPED_DELTA = "dropped_delta"
    INVALID_REPORT = "invalid_report"


class Evidence(HashedMessage, frozen=True):
    """Anyone with the pool's public key can check these messages. ``result`` signs ``report`` through its hash."""

    hash_domain = "Evidence"

    violation: Violation
    description: str
    revisions: tuple[Signed[Revision], ...] = ()
    records: tuple[Signed[RoundRecord], ...] = ()
    receipt: Signed[Receipt] | None = None
    result: Signed[RoundResult] | None = None
    report: RoundReport | None = None  # Only in files of earlier releases.
    version: RoundVersion = 1
    proof: ReportProof | UnsetType = UNSET  # Version 2, in place of ``report``.
    entry_proof: EntryProof | UnsetType = UNSET  # Version 3, in place of ``report``.
    log_heads: tuple[Signed[LogHead], ...] | UnsetType = UNSET  # Version 5: the site's, and the one that replaces it.

    def with_proof(self, proof: ReportProof | EntryProof | None) -> "Evidence":
        if isinstance(proof, EntryProof):
            return replace(self, entry_proof=proof)
        return self if proof is None else replace(self, proof=proof)


class ForkError(IntegrityError):
    """The pool signed a message that contradicts the site's chain. The site does not follow it."""


def save_evidence(site_directory: Path, evidence: Evidence) -> Path:
    """Write ``evidence`` to a file that is named after its content, unless there are too many. Return its path."""
    directory = site_directory / EVIDENCE_DIRECTORY_NAME
    path = directory / f"{evidence.violation}-{hash_message(evidence)[:16]}.json"
    if not path.exists() and len(list(directory.glob(f"{evidence.violation}-*"))) < MAX_FILES_PER_VIOLATION:
        create_directory(directory)
        write_file_atomically(path, encode_message(evidence))
    return path


def load_evidence(site_directory: Path) -> dict[Path, Evidence]:
    directory, suffix = site_directory / EVIDENCE_DIRECTORY_NAME, "[0-9a-f]" * 16 + ".json"
    paths = sorted(path for violation in Violation for path in directory.glob(f"{violation}-{suffix}"))
    return {path: read_message_file(path, Evidence, decode_tolerantly) for path in paths}
