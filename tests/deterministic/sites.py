"""Sites that use the real client, with its retries and failover, on simulated connections."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from types import SimpleNamespace

from msgspec import UNSET, UnsetType
from msgspec.structs import replace
from yarl import URL

from coframe.audit.disclosure import DisclosureError
from coframe.client.credentials import Credentials
from coframe.client.http_session import transport_observer
from coframe.client.late_audit import complete_late_audit
from coframe.client.transport import ClientOptions, PoolClient
from coframe.client.witness import Witness
from coframe.protocol.api import Challenge, RoundOutcome, SubmissionStatus
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.challenges import get_challenge_keys, verify_challenge
from coframe.protocol.encoding import hash_bytes, hash_message
from coframe.protocol.errors import IntegrityError, Reason, RefusalError
from coframe.protocol.pool_log import WitnessLog
from coframe.protocol.rounds import ZERO_DIGEST, Commitment, PassSignatures, RoundRecord
from coframe.protocol.standings import TIMEOUT_REASONS
from tests.deterministic.checker import Checker
from tests.deterministic.evaluation import (
    ALIGNED_TAG,
    ANSWER_SIZE,
    MISALIGNED_TAG,
    UNREADABLE_TAG,
    WEIGHT_COUNT,
    compute_answer,
)
from tests.deterministic.exchanges import Exchange, SlowContent
from tests.deterministic.nodes import SimulatedPool, get_key
from tests.deterministic.scenario import HONEST_BEHAVIORS, Behavior, Scenario

LONG_POLL_MS = 20_000
MAX_UPLOAD_S = 0.05
MAX_ANSWER_S = 0.5  # All answers together take at most half of the shortest challenge timeout.
PAYLOAD_TAGS = {Behavior.MISALIGNED: MISALIGNED_TAG, Behavior.UNREADABLE: UNREADABLE_TAG}
FINAL_REASONS = (Reason.LATE, Reason.SUSPENDED)
CONFLICT_REASONS = (Reason.CONFLICTING_COMMITMENT, Reason.CONFLICTING_ANSWER)


class SiteSession:
    """Stands for ``aiohttp.ClientSession``. Each request may reach another API worker of its node."""

    def __init__(self, pool: SimulatedPool) -> None:
        self._pool = pool

    def request(self, method: str, url: URL, data: bytes | None, headers: dict[str, str], **_) -> Exchange:
        exchange = self._create_exchange(method, url, data or b"", headers)
        transport_observer.get()(SimpleNamespace(get_extra_info=lambda _: exchange))
        return exchange

    def get(self, url: str, **_) -> Exchange:
        return self._create_exchange("GET", URL(url), b"", {})

    async def close(self) -> None:
        pass

    def _create_exchange(self, method: str, url: URL, body: bytes, headers: dict[str, str]) -> Exchange:
        pool, world, host = self._pool, self._pool.world, int(url.raw_host)
        listeners = [pool.listeners[name][host] for name in pool.worker_names[1:] if host in pool.listeners[name]]
        listener = world.random.choice(listeners) if listeners else None
        upload_s = MAX_UPLOAD_S * world.random.random() if method == "PUT" else 0.0
        exchange = Exchange(world, host, listener, method, url.raw_path_qs, body, headers, upload_s)
        slow_upload_s = world.payload_upload_s if url.name == "payload" else world.answer_upload_s
        if method == "PUT" and slow_upload_s:
            exchange.content = SlowContent(body, slow_upload_s)
        return exchange


def create_client(pool: SimulatedPool, name: str, key_name: str | None = None) -> PoolClient:
    def record_exchange(exchange) -> None:
        target = exchange.target.partition("?")[0]
        pool.world.record_event("request_ended", to=exchange.node_index, target=target, error=exchange.error)

    options = ClientOptions(retry_timeout_s=None, observer=record_exchange)
    credentials = Credentials(pool.identity, name, get_key(key_name or name))
    credentials.trust_store.trust_root = pool.trust_root
    client = PoolClient(credentials, options)
    client.connection.select_node(pool.world.random.randrange(100))
    if name.endswith(("1", "3", "5")):  # As a site of a pool whose regions are far apart, it pipelines its payload.
        client.connection.monitor.distances.is_measured.set()
    return client


class SimulatedLogFile:
    """Stands for ``LogFile``. It outlives the process of its witness."""

    def __init__(self) -> None:
        self.log = WitnessLog()

    def read_log(self) -> WitnessLog:
        return self.log

    def update_log(self, _known: WitnessLog, change: Callable[[WitnessLog], WitnessLog]) -> WitnessLog:
        self.log = change(self.log)
        return self.log


class SimulatedSite:
    def __init__(self, pool: SimulatedPool, checker: Checker, scenario: Scenario, name: str, behavior: Behavior):
        self._world = pool.world
        self._checker = checker
        self._scenario = scenario
        self.name = name
        self.behavior = behavior
        client_count = 2 if behavior in (Behavior.DUPLICATOR, Behavior.EQUIVOCATOR) else 1
        self._clients = [create_client(pool, name) for _ in range(client_count)]
        self.finished_round_number = 0
        self.sends_late_answers = behavior in (*HONEST_BEHAVIORS, Behavior.FORGER)
        self._submissions: dict[str, tuple[Commitment, bytes]] = {}  # By the commitment's hash.
        self._challenge_key = ""
        self._late_audit_signatures: PassSignatures | UnsetType = UNSET

    async def run(self) -> None:
        async with Witness(self._clients[0], SimulatedLogFile()):
            await self._follow_rounds(self._clients[0])

    async def _follow_rounds(self, client: PoolClient) -> None:
        while True:
            status = await client.get_round(self.finished_round_number, LONG_POLL_MS)
            if status.record is None or (record := status.record.message).round_number <= self.finished_round_number:
                continue
            self._checker.check_record(self.name, record)
            await self._submit_delta(record)
            while (outcome := await client.get_outcome(record.round_number, LONG_POLL_MS)) is None:
                pass
            self._checker.check_outcome(self.name, outcome)
            await self._answer_late_audit(outcome)
            self.finished_round_number = record.round_number

    async def _answer_late_audit(self, outcome: RoundOutcome) -> None:
        refusal = outcome.submission and outcome.submission.verdict.refusal
        if not refusal or refusal.reason not in TIMEOUT_REASONS or not self.sends_late_answers:
            return
        commitment, payload = self._submissions[outcome.submission.commitment_hash]
        answers: list[BlobRef] = []

        async def compute_late_answer(challenge: Challenge) -> bytes:
            try:
                seed = verify_challenge(self._challenge_key, commitment, answers, bytes.fromhex(challenge.proofs[-1]))
            except IntegrityError as error:
                raise DisclosureError(str(error)) from error
            is_forged = self.behavior is Behavior.FORGER and challenge.exchange_index == EXCHANGE_COUNT - 1
            answer = bytes(ANSWER_SIZE) if is_forged else compute_answer(payload, seed)
            answers.append(describe_blob(BlobKind.SUBMISSION, commitment.round_number, answer))
            return answer

        try:
            keep_signatures = partial(setattr, self, "_late_audit_signatures")
            await complete_late_audit(
                self._clients[0], commitment, compute_late_answer, lambda _: payload, keep_signatures
            )
        except RefusalError as error:  # An unconfirmed timeout has no charge.
            if error.reason is not Reason.NOT_FOUND:
                self._checker.report_violation("refusal", f"the late audit of {self.name} was refused: {error}")

    async def _submit_delta(self, record: RoundRecord) -> None:
        generator = self._world.random
        training_s = self._scenario.max_training_s * generator.random()
        if self.behavior is Behavior.STRAGGLER:
            training_s += self._scenario.policy.deadline_ms / 1000 - self._scenario.max_training_s / 2
        await asyncio.sleep(training_s)
        tag = PAYLOAD_TAGS.get(self.behavior, ALIGNED_TAG)
        payloads = [bytes([tag]) + generator.randbytes(WEIGHT_COUNT)] * len(self._clients)
        if self.behavior is Behavior.EQUIVOCATOR and generator.random() < 0.5:
            payloads[1] = bytes([tag]) + generator.randbytes(WEIGHT_COUNT)
        await asyncio.gather(*(self._send_submission(record, *item) for item in enumerate(payloads)))

    async def _send_submission(self, record: RoundRecord, client_index: int, payload: bytes) -> None:
        client, number = self._clients[client_index], record.round_number
        commitment = Commitment(
            number, hash_message(record), record.parent_revision, self.name, ZERO_DIGEST, len(payload), ZERO_DIGEST
        )
        signed = client.credentials.key.sign_message(
            replace(commitment, payload_hash=hash_bytes(payload), late_audit_signatures=self._late_audit_signatures)
        )
        self._submissions[hash_message(signed.message)], self._challenge_key = (
            (signed.message, payload),
            get_challenge_keys(record),
        )
        try:
            status = await client.submit_payload(signed, payload)
            self._checker.check_status(signed.message, status)
            while status.verdict is None and (answer := await self._compute_answer(client_index, payload, status)):
                status = await client.send_answer(number, status.challenge.exchange_index, answer)
                self._checker.check_status(signed.message, status)
        except RefusalError as error:
            is_expected_conflict = self.behavior is Behavior.EQUIVOCATOR and error.reason in CONFLICT_REASONS
            if error.reason not in FINAL_REASONS and not is_expected_conflict:
                self._checker.report_violation("refusal", f"{self.name} was refused in round {number}: {error}")

    async def _compute_answer(self, client_index: int, payload: bytes, status: SubmissionStatus) -> bytes | None:
        if (challenge := status.challenge) is None or self.behavior is Behavior.SILENT:
            return None
        generator = self._world.random
        await asyncio.sleep(MAX_ANSWER_S * generator.random() ** 4)
        is_last = challenge.exchange_index == EXCHANGE_COUNT - 1
        if self.behavior is Behavior.ABANDONER and (is_last or generator.random() < 0.5):
            return None
        is_forged = (self.behavior is Behavior.FORGER and is_last) or (
            self.behavior is Behavior.EQUIVOCATOR and client_index == 1
        )
        return generator.randbytes(ANSWER_SIZE) if is_forged else compute_answer(payload, bytes.fromhex(challenge.seed))


async def abort_newest_round(client: PoolClient) -> None:
    with suppress(RefusalError):
        record = (await client.get_round()).record
        await client.request("POST", f"/v1/admin/rounds/{record.message.round_number}/abort", object)
