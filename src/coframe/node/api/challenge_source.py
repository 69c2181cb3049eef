"""The proofs of a site's challenges. With region keys, this node lacks one key, and asks the other regions."""

import asyncio
from collections.abc import Awaitable, Sequence
from contextlib import suppress
from functools import partial

from coframe.concurrency.tasks import Notifier, TaskCache, start_task
from coframe.concurrency.timing import FAILOVER_S, HEARTBEAT_INTERVAL_S
from coframe.node.api.request_waits import count_node_wait
from coframe.node.control import ControlClient
from coframe.node.keys.cosigning import list_cosigners
from coframe.node.rounds.region_prover import REGION_PROOFS_PATH, RegionProofRequest, RegionProofs, prove_with_own_keys
from coframe.node.runtime import NodeRuntime
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobRef
from coframe.protocol.challenges import prove_challenges, verify_challenge
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.protocol.rounds import Commitment, RoundRecord

CACHED_CHALLENGE_COUNT = 1024


class ChallengeSource:
    def __init__(self, runtime: NodeRuntime, control: ControlClient | None) -> None:
        self._runtime, self._control = runtime, control
        self._proofs: TaskCache[RegionProofRequest, tuple[str, ...]] = TaskCache(CACHED_CHALLENGE_COUNT)

    def prefetch_proofs(self, record: RoundRecord, commitment: Commitment, answers: Sequence[BlobRef]) -> None:
        """Call this before the write of ``answers``. Another region replies once it sees that write."""
        if record.region_keys and len(answers) < EXCHANGE_COUNT:
            request = RegionProofRequest(commitment, tuple(answers), record.region_keys)
            start_task(self._proofs.get_result(request, partial(self._fetch_proofs, request)))

    async def get_proofs(
        self, record: RoundRecord, secret: str, commitment: Commitment, answers: Sequence[BlobRef]
    ) -> tuple[str, ...]:
        """Return the proof of each challenge that the recorded ``answers`` release."""
        if not record.region_keys:
            return prove_challenges(secret, commitment, answers)
        request = RegionProofRequest(commitment, tuple(answers[: EXCHANGE_COUNT - 1]), record.region_keys)
        with count_node_wait():
            with suppress(UnavailableError):  # A slow write may have used up the prefetch's time.
                return await self._proofs.get_result(request, partial(self._fetch_proofs, request))
            return await self._proofs.get_result(request, partial(self._fetch_proofs, request))

    async def _fetch_proofs(self, request: RegionProofRequest) -> tuple[str, ...]:
        keys, settings, control, replies = self._runtime.keys, self._runtime.settings, self._control, Notifier()
        assert control is not None
        proofs, is_waiting = prove_with_own_keys(keys, request), True
        missing = RegionProofRequest(
            request.commitment, request.answers, tuple(sorted(set(request.public_keys) - set(proofs)))
        )

        def is_complete() -> bool:
            return len(proofs) == len(request.public_keys)

        async def request_proofs(node_index: int) -> None:
            """A slower reply is still awaited, since cancelling it would close a connection between regions."""
            async with asyncio.timeout(FAILOVER_S):
                while is_waiting and not is_complete():
                    with suppress(CoframeError, ValueError):
                        if node_index in self._runtime.blobs.peers.health.view.list_available_nodes():
                            reply = await control.call(node_index, REGION_PROOFS_PATH, RegionProofs, missing)
                            for public_key in sorted((reply.keys() & set(missing.public_keys)) - proofs.keys()):
                                _verify_proofs(request, public_key, reply[public_key])
                                proofs[public_key] = reply[public_key]
                            replies.notify()
                    if not is_complete():
                        await asyncio.sleep(HEARTBEAT_INTERVAL_S)

        for node_index in list_cosigners(keys.trust_root, settings.node_index, range(settings.node_count)):
            start_task(_ignore_timeout(request_proofs(node_index)))
        try:
            if not await replies.wait_until(is_complete, FAILOVER_S):
                raise UnavailableError(f"no other region has sent its part of a challenge within {FAILOVER_S:g} s")
        finally:
            is_waiting = False
        return tuple("".join(parts) for parts in zip(*(proofs[key] for key in request.public_keys), strict=True))


async def _ignore_timeout(request: Awaitable[None]) -> None:
    with suppress(TimeoutError):
        await request


def _verify_proofs(request: RegionProofRequest, public_key: str, proofs: Sequence[str]) -> None:
    """Raises ``IntegrityError``, or ``ValueError`` for a malformed reply."""
    for count, proof in zip(range(len(request.answers) + 1), proofs, strict=True):
        verify_challenge(public_key, request.commitment, request.answers[:count], bytes.fromhex(proof))
