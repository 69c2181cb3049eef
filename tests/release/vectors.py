"""Reads the test vectors in ``docs/formats``, and defines the values that they encode."""

import re
from pathlib import Path

from msgspec.structs import replace

from coframe.node.etcd.guard import MemberStatus
from coframe.node.etcd.write_ahead_log import LogPosition
from coframe.node.node_directory import NodeSecrets, PoolRecord
from coframe.node.state.initial_records import InitialRecords
from coframe.node.state.ledger import RoundState, Slot
from coframe.node.state.site_releases import SiteRelease
from coframe.protocol.api import KeyRotation, PoolSettings
from coframe.protocol.audit_policy import Version1AuditPolicy
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.cosignatures import Cosignature
from coframe.protocol.data_keys import DataKey
from coframe.protocol.encoding import Message, encode_message, hash_message
from coframe.protocol.error_reports import ErrorReport, HeldOutScore
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import GateConfig, GateHistory, IncreaseGate, Measurements, RoundReview
from coframe.protocol.members import Member, PoolIdentity, Role, Roster, Standing
from coframe.protocol.model_config import ModelConfig, Recipe
from coframe.protocol.pool_config import PoolConfig, RoundPolicy
from coframe.protocol.pool_log import Epoch, LogEntry, LogHead
from coframe.protocol.record_rules import VERSION_2_RECORDS, VERSION_3_RECORDS, VERSION_4_RECORDS
from coframe.protocol.rounds import (
    ZERO_DIGEST,
    Commitment,
    PreRevertState,
    Receipt,
    Refusal,
    RefusedAttempt,
    Revision,
    RoundRecord,
    RoundReport,
    RoundResult,
    Submission,
    Verdict,
    hash_round_secret,
)
from coframe.protocol.signatures import SigningKey
from coframe.replay.bundle import BundleManifest
from coframe.replay.pool_history import PoolHistory
from coframe.simulation.genesis import create_open_config
from coframe.site.disclosure_policy import PinnedLimits
from coframe.site.evaluation_files import ScoreHistory, StoredRotation
from coframe.site.invitations import Invitation

FORMATS_DIRECTORY = Path(__file__).parents[2] / "docs" / "formats"

SEED = bytes(range(32))
KEY = SigningKey(SEED)
SECRET = "44" * 32
DATA_KEY = DataKey(0, KEY.seed)
IDENTITY = PoolIdentity(KEY.public_key, ("http://127.0.0.1:7400",), None)
ADMINISTRATOR = Member("admin", Role.ADMINISTRATOR, "11" * 32)
CONFIG, WEIGHTS = describe_blob(BlobKind.RECORD, 0, b"config"), describe_blob(BlobKind.REVISION, 0, b"weights")
MODEL = ModelConfig(32, 16, 128)
GENESIS = Revision(0, ZERO_DIGEST, 0, CONFIG, ZERO_DIGEST, 0, WEIGHTS, None)
ROSTER = Roster({"north": KEY.public_key})
RECORD = RoundRecord(
    KEY.public_key,
    1,
    0,
    hash_message(GENESIS),
    0,
    WEIGHTS,
    0,
    WEIGHTS,
    CONFIG,
    describe_blob(BlobKind.RECORD, 0, encode_message(ROSTER)),
    2,
    720_000,
    hash_round_secret(SECRET),
)
COMMITMENT = Commitment(1, "11" * 32, 0, "north", "22" * 32, 1024, "33" * 32)
RECEIPT = Receipt(1, "north", hash_message(COMMITMENT))
VERDICT = Verdict(None, Measurements(65000, 9000, 1 << 24, 65536, -300, -200, 256, 12345, 70, -5))
SKIP = Refusal(Reason.BELOW_QUORUM, "1 accepted, quorum 2")
SUBMISSION = Submission(
    KEY.sign_message(COMMITMENT), (describe_blob(BlobKind.SUBMISSION, 1, b"answer"),), VERDICT, 1_800_000_000_000
)
REPORT = RoundReport(RECORD, SECRET, (SUBMISSION,), None, SKIP, None, 0, {"south": Standing(1, 0, 1, 5)})
RESULT = RoundResult(1, describe_blob(BlobKind.RECORD, 1, encode_message(REPORT)), 0, hash_message(GENESIS), SKIP)
POOL_CONFIG = PoolConfig(
    MODEL,
    Recipe(),
    Version1AuditPolicy(),
    GateConfig(residual_limit=32768, one_step=IncreaseGate(100, 200, 3000)),
    RoundPolicy(2, deadline_ms=720_000, extension_ms=120_000),
    describe_blob(BlobKind.RECORD, 0, b"assets"),
)

RECORD_2 = replace(RECORD, version=2, node_urls=IDENTITY.node_urls, history=GateHistory())
SUBMISSIONS = tuple(
    replace(SUBMISSION, commitment=KEY.sign_message(replace(COMMITMENT, participant=name)))
    for name in ("east", "north", "west")
)
REVISION_2 = VERSION_2_RECORDS.build_revision(RECORD_2, SUBMISSIONS, WEIGHTS, WEIGHTS)
LATE_ATTEMPT = RefusedAttempt("south", Refusal(Reason.LATE, "closed"), 1)
REPORT_2 = RoundReport(
    RECORD_2, SECRET, SUBMISSIONS, REVISION_2, None, None, 0, {}, 2, (LATE_ATTEMPT,), RoundReview({}, GateHistory())
)
RESULT_2 = VERSION_2_RECORDS.build_result(
    REPORT_2, describe_blob(BlobKind.RECORD, 1, encode_message(REPORT_2)), REVISION_2
)

ROSTER_3 = replace(ROSTER, version=3, salt="55" * 32)
RECORD_3 = replace(RECORD_2, version=3, roster=describe_blob(BlobKind.RECORD, 0, encode_message(ROSTER_3)))
REVISION_3 = VERSION_3_RECORDS.build_revision(RECORD_3, SUBMISSIONS, WEIGHTS, WEIGHTS)
REPORT_3 = replace(
    REPORT_2, record=RECORD_3, revision=REVISION_3, version=3, penalties={"north": 65536}, salt="66" * 32
)
RESULT_3 = VERSION_3_RECORDS.build_result(
    REPORT_3, describe_blob(BlobKind.RECORD, 1, encode_message(REPORT_3)), REVISION_3
)

# Round 12 reverts from revision 9 to revision 5, whose age an earlier revert has lowered to 2.
RECORD_4 = VERSION_4_RECORDS.record_revert(
    replace(RECORD_3, version=4, round_number=12, parent_revision=9, base_revision=5, best_revision=5),
    replace(REVISION_3, number=9),
    replace(REVISION_3, number=5, age=2),
    PreRevertState(8, GateHistory(rate_halving_count=1)),
)
REVISION_4 = VERSION_4_RECORDS.build_revision(RECORD_4, SUBMISSIONS[:2], WEIGHTS, WEIGHTS)
SUBMISSIONS_4 = (*SUBMISSIONS[:2], replace(SUBMISSIONS[2], verdict=Verdict(Refusal(Reason.ROUND_TIMEOUT, "cutoff"))))
REPORT_4 = replace(
    REPORT_3,
    record=RECORD_4,
    submissions=SUBMISSIONS_4,
    revision=REVISION_4,
    best_revision=5,
    standings=VERSION_4_RECORDS.update_standings({}, 12, SUBMISSIONS_4),
    version=4,
)
RESULT_4 = VERSION_4_RECORDS.build_result(
    REPORT_4, describe_blob(BlobKind.RECORD, 12, encode_message(REPORT_4)), REVISION_4
)

SCORES = HeldOutScore(6, 85000, 99000, 84000, 33000), HeldOutScore(7, 86000, 99000, 85000, 32768, 30000)

# By page and name. The files with a reader and a writer of their own are in test_format_vectors.py.
LOG_ENTRY = LogEntry(KEY.public_key, Epoch(1, 2, "44" * 32), 1, ZERO_DIGEST, True, 0, b"ciphertext")
MESSAGES: dict[tuple[str, str], Message] = {
    ("version-1", "RoundRecord"): KEY.sign_message(RECORD),
    ("version-1", "Receipt"): KEY.sign_message(RECEIPT),
    ("version-1", "Revision"): KEY.sign_message(GENESIS),
    ("version-1", "RoundResult"): KEY.sign_message(RESULT),
    ("version-1", "RoundReport"): REPORT,
    ("version-1", "Roster"): ROSTER,
    ("version-1", "PoolConfig"): POOL_CONFIG,
    ("messages", "RoundRecord"): KEY.sign_message(RECORD_3),
    ("messages", "Receipt"): KEY.sign_message(RECEIPT),
    ("messages", "Revision"): KEY.sign_message(REVISION_3),
    ("messages", "RoundResult"): KEY.sign_message(RESULT_3),
    ("messages", "RoundReport"): REPORT_3,
    ("messages", "Roster"): ROSTER_3,
    ("messages", "PoolConfig"): create_open_config(ModelConfig(64, 16, 64), Recipe(), b"assets", 3),
    ("messages", "releases/north"): SiteRelease("0.3.0", 3),
    ("messages", "KeyRotation"): KEY.sign_message(KeyRotation(KEY.public_key, "north", KEY.public_key)),
    ("messages", "round"): RoundState("ended", GENESIS),
    ("messages", "slots/0000000000000001/north"): Slot(KEY.sign_message(COMMITMENT), 2),
    ("messages", "members/admin"): ADMINISTRATOR,
    ("messages", "settings"): PoolSettings(CONFIG),
    ("node-directory", "pool.json"): PoolRecord(IDENTITY, GENESIS, ADMINISTRATOR, None),
    ("node-directory", "keys/secrets.json"): NodeSecrets(SEED.hex(), "22" * 32),
    ("node-directory", "initial-records.json"): InitialRecords({"read_only": "restoring"}),
    ("node-directory", "GET /status"): MemberStatus("waiting", "5f", log_position=LogPosition(3, 41)),
    ("bundle", "manifest.json"): KEY.sign_message(BundleManifest(PoolHistory("11" * 32, (), ()), KEY.public_key)),
    ("credentials", "invitation.json"): Invitation(IDENTITY, "north", Role.SITE, "55" * 32),
    ("version-2", "RoundReport"): REPORT_2,
    ("version-2", "RoundResult"): KEY.sign_message(RESULT_2),
    ("version-4", "RoundRecord"): KEY.sign_message(RECORD_4),
    ("version-4", "Revision"): KEY.sign_message(REVISION_4),
    ("version-4", "RoundReport"): REPORT_4,
    ("version-4", "RoundResult"): KEY.sign_message(RESULT_4),
    ("proofs", "Cosignature"): KEY.sign_message(
        Cosignature(KEY.public_key, "auditor", KEY.public_key, 1, 1, RESULT_2.head_hash)
    ),
    ("pool-log", "LogEntry"): LOG_ENTRY,
    ("pool-log", "LogHead"): KEY.sign_message(LogHead(KEY.public_key, LOG_ENTRY.epoch, 1, hash_message(LOG_ENTRY), 0)),
    ("error-reports", "ErrorReport"): KEY.sign_message(ErrorReport(KEY.public_key, "north", KEY.public_key, SCORES)),
    ("error-reports", ".coframe-scores.json"): ScoreHistory("77" * 32, SCORES[:1]),
    ("error-reports", ".coframe-action-rotation.json"): StoredRotation(
        "88" * 32, 7, "77" * 32, ((0, 65536), (-65536, 0))
    ),
    ("site-state", ".coframe-limits.json"): PinnedLimits(),
}


def read_vector(page: str, name: str) -> bytes:
    """Return the line that follows the last line ``name`` on the page."""
    text = (FORMATS_DIRECTORY / f"{page}.md").read_text()
    return text[text.rindex(f"\n{name}\n") :].splitlines()[2].encode()


def read_block(page: str, name: str) -> bytes:
    """Return the content of the code block whose opening fence ends with ``name``."""
    text = (FORMATS_DIRECTORY / f"{page}.md").read_text()
    (content,) = re.findall(rf"^```\w+ {re.escape(name)}\n(.*?)^```$", text, re.DOTALL | re.MULTILINE)
    return content.encode()


def write_vectors() -> None:
    """Replace each vector of ``MESSAGES`` on its page, except on the pages of earlier versions."""
    for (page, name), message in MESSAGES.items():
        if page not in ("version-1", "version-2"):
            path = FORMATS_DIRECTORY / f"{page}.md"
            before, heading, after = path.read_text().rpartition(f"\n{name}\n")
            path.write_text(before + heading + encode_message(message).decode() + after[after.index("\n") :])
