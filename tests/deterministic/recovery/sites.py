"""Honest sites that can be stopped. Each runs the real witness, and repeats its round as ``SiteClient`` does."""

import asyncio
import traceback
from contextlib import suppress
from dataclasses import dataclass

from coframe.client.credentials import Credentials
from coframe.client.requests import Request
from coframe.client.transport import PoolClient
from coframe.client.witness import Witness
from coframe.concurrency.tasks import run_until_first
from coframe.protocol.administration import MEMBER_KEY_PATH
from coframe.protocol.api import KeyRotation
from coframe.protocol.encoding import hash_bytes, hash_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.pool_log import RECOVERY_REVISIONS_PATH, RECOVERY_WEIGHTS_PATH, RecoveryNeeds
from coframe.protocol.rounds import ZERO_DIGEST, Commitment, Receipt, Revision, RoundRecord
from coframe.protocol.signatures import Signed
from tests.deterministic.evaluation import ALIGNED_TAG, WEIGHT_COUNT, compute_answer
from tests.deterministic.loop import Process
from tests.deterministic.nodes import SimulatedPool, get_key
from tests.deterministic.recovery.checker import RecoveryChecker
from tests.deterministic.sites import LONG_POLL_MS, SimulatedLogFile, create_client
from tests.deterministic.world import POLL_INTERVAL_S, SITE_HOST

MAX_TRAINING_S = 0.3
REFUSED_DELAY_S = 1.0


@dataclass
class PendingRound:
    record: RoundRecord
    payload: bytes
    receipt: Receipt | None = None
    is_excused: bool = False  # The site was stopped or refused during the round.


class RestartableSite:
    """Every attribute but the process stands for a file."""

    def __init__(self, pool: SimulatedPool, checker: RecoveryChecker, name: str, key_name: str = "") -> None:
        self.name = name
        self.key_name = key_name or name  # For ``get_key``.
        self._previous_key_names: list[str] = []
        self._next_key_name: str | None = None
        self.log_file = SimulatedLogFile()
        self.record: RoundRecord | None = None  # The newest.
        self.pending: PendingRound | None = None
        self.revisions: list[Signed[Revision]] = []
        self.accepted_round_number = 0
        self._pool, self._checker = pool, checker
        self._discontinuity_count = 0
        self._process: Process | None = None

    def start(self) -> None:
        if self._process is None:
            self._process = Process(self.name, SITE_HOST)
            self._process.start_task(self._run())
            self._pool.world.record_event("site_started", site=self.name)

    def stop(self) -> None:
        if self._process is not None:
            self._process.kill()
            self._process = None
            self._pool.world.record_event("site_stopped", site=self.name)
        if self.pending is not None:
            self.pending.is_excused = True

    def list_key_names(self) -> list[str]:
        return [self.key_name, *filter(None, [self._next_key_name]), *self._previous_key_names]

    def _list_credentials(self) -> list[Credentials]:
        return [create_client(self._pool, self.name, name).credentials for name in self.list_key_names()]

    async def rotate_key(self, key_name: str, enrolled_key_name: str | None = None) -> None:
        """As ``coframe site rotate-key`` does, store the log before the new key is activated."""
        self._next_key_name, key = key_name, get_key(key_name)
        rotation = key.sign_message(KeyRotation(self._pool.identity.pool_id, self.name, key.public_key))
        with suppress(RefusalError):  # An earlier copy of the request may have replaced the key.
            client = create_client(self._pool, self.name, enrolled_key_name or self.key_name)
            await client.request("POST", MEMBER_KEY_PATH, object, rotation)
        await self._activate_key(key_name)

    async def _activate_key(self, key_name: str) -> None:
        with suppress(RefusalError):
            await (following := create_client(self._pool, self.name, key_name)).get_member()
            async with Witness(following, self.log_file) as witness:
                await witness.synchronize_log()
            if self._next_key_name == key_name:
                self._previous_key_names.insert(0, self.key_name)
                self.key_name, self._next_key_name = key_name, None
                if self._process is not None:
                    self.stop()
                    self.start()

    async def _complete_key_change(self) -> None:
        if self._next_key_name is not None:
            await self._activate_key(self._next_key_name)
        for name in list(self._previous_key_names):
            with suppress(RefusalError):
                await create_client(self._pool, self.name, name).get_member()
                await self.rotate_key(self._next_key_name or f"{self.key_name}+", name)
                return

    async def _run(self) -> None:
        client = create_client(self._pool, self.name, self.key_name)
        try:
            async with Witness(client, self.log_file, self._supply_data) as witness:
                witness.on_conflict = lambda error, _: self._checker.require(False, "fork", f"{self.name}: {error}")
                witness.list_credentials = self._list_credentials
                while True:
                    epoch = witness.get_epoch()
                    self._apply_discontinuities(witness)
                    is_recovered = witness.changes.wait_until(lambda epoch=epoch: witness.get_epoch() != epoch)
                    await run_until_first(self._follow_rounds(client), is_recovered)
        except Exception:
            asyncio.get_running_loop().report_violation("crash", f"a site failed: {traceback.format_exc()}")

    def _apply_discontinuities(self, witness: Witness) -> None:
        for signed in witness.log.get_discontinuities()[self._discontinuity_count :]:
            self._discontinuity_count += 1
            del self.revisions[signed.message.revision + 1 :]
            if self.record is not None and self.record.round_number > signed.message.round_number:
                self.record = self.pending = None

    async def _supply_data(self, client: PoolClient, needs: RecoveryNeeds) -> None:
        if needs.first_revision is not None and (headers := self.revisions[needs.first_revision :]):
            await client.request("POST", RECOVERY_REVISIONS_PATH, object, headers)
        if self.revisions and (weights := self.revisions[-1].message.weights) in needs.weights:
            target, body = f"{RECOVERY_WEIGHTS_PATH}/{weights.digest}", self._pool.disks.contents[weights]
            await client.connection.run_operation(
                lambda attempt: attempt.send_request(Request("PUT", target, object, body=body))
            )

    async def _follow_rounds(self, client: PoolClient) -> None:
        after = 0 if self.record is None else self.record.round_number - 1
        while True:
            try:
                if (signed := (await client.get_round(after, LONG_POLL_MS)).record) is None:
                    continue
                if signed.message.round_number > after:
                    await self._run_round(client, signed.message)
                    after = self.record.round_number
            except RefusalError as error:
                self._checker.require(error.reason is Reason.UNAUTHENTICATED, "refusal", f"{self.name}: {error}")
                if self.pending is not None:
                    self.pending.is_excused = True
                await self._complete_key_change()
                await asyncio.sleep(REFUSED_DELAY_S)

    async def _run_round(self, client: PoolClient, record: RoundRecord) -> None:
        """Finish the pending round, and then take part in that of ``record`` if it is another."""
        is_placeholder = record.secret_hash == ZERO_DIGEST
        if (pending := self.pending) is not None:
            is_reissued = record.round_number == pending.record.round_number and record != pending.record
            if is_placeholder or not is_reissued:
                await self._finish_round(client, pending)
        if record != self.record:
            generator = self._pool.world.random
            self.record, self.pending = (
                record,
                PendingRound(record, bytes([ALIGNED_TAG]) + generator.randbytes(WEIGHT_COUNT)),
            )
            await asyncio.sleep(MAX_TRAINING_S * generator.random())
            await self._finish_round(client, self.pending)

    async def _finish_round(self, client: PoolClient, pending: PendingRound) -> None:
        number = pending.record.round_number
        with suppress(RefusalError):  # The outcome shows whether the refusal has cost a delta that has a receipt.
            await self._send_delta(client, pending)
        while (outcome := await client.get_outcome(number, LONG_POLL_MS)) is None:
            await asyncio.sleep(POLL_INTERVAL_S)
        discontinuity_count = len(self._checker.discontinuities)
        while len(self.revisions) <= outcome.result.message.head_revision:
            page = await client.list_revisions(len(self.revisions), 1)
            if discontinuity_count == len(self._checker.discontinuities) and page:
                self._checker.check_adopted_revision(self.name, page[0].message)
                self.revisions += page
            else:
                await asyncio.sleep(POLL_INTERVAL_S)
        if outcome.revision is not None and discontinuity_count == len(self._checker.discontinuities):
            self._checker.check_adopted_revision(self.name, outcome.revision.message)
        if pending.receipt is not None:
            self._checker.check_receipt(pending.receipt, outcome, pending.is_excused)
        if outcome.revision and outcome.submission and outcome.submission.verdict.refusal is None:
            self.accepted_round_number = number
        self.pending = None

    async def _send_delta(self, client: PoolClient, pending: PendingRound) -> None:
        record, payload = pending.record, pending.payload
        fields = (record.round_number, hash_message(record), record.parent_revision, self.name)
        signed = client.credentials.key.sign_message(
            Commitment(*fields, hash_bytes(payload), len(payload), ZERO_DIGEST)
        )
        status = await client.submit_payload(signed, payload)
        pending.receipt = status.receipt.message
        while status.verdict is None and (challenge := status.challenge) is not None:
            answer = compute_answer(payload, bytes.fromhex(challenge.seed))
            status = await client.send_answer(record.round_number, challenge.exchange_index, answer)
