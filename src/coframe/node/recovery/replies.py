"""The witnesses' acknowledgments and promises. API workers store them, and core workers count them."""

import asyncio
import contextvars
import time
from collections.abc import Callable, Mapping
from itertools import islice

from msgspec.structs import replace

from coframe.node.recovery.log_state import REPLY_PREFIX
from coframe.protocol.encoding import Count, Digest, Message, decode_message, encode_message
from coframe.protocol.pool_log import Epoch, RecoveryNeeds
from coframe.protocol.witnesses import ENROLLMENT_SEPARATOR
from coframe.storage.metadata import MetadataStore
from coframe.storage.metadata.batching import FLUSH_TICK_S

MAX_BATCH_REPLY_COUNT = 1000
REWRITE_INTERVAL_S = 300.0  # A reply that changes no decision is stored only this often.


class WitnessReply(Message, frozen=True, omit_defaults=True):
    """A member's newest report in one epoch. It is stored under the member's witness ID."""

    nonce: Digest  # Of the epoch.
    index: Count = 0  # Acknowledged.
    polled_at_ms: Count = 0  # Unix time of a long poll. Only the choice of new witnesses uses it.
    promising_key: Digest | None = (
        None  # Set in a promise. It counts only if the adopted log has this key or invitation.
    )
    supplied: RecoveryNeeds | None = None


def format_invitation_id(name: str) -> str:
    """Return the ID under which a join attempt is stored, so that it replaces no witness's reply."""
    return f"{name}{ENROLLMENT_SEPARATOR}invited"


def list_serving_ids(replies: Mapping[str, WitnessReply]) -> set[str]:
    """Return the witnesses that have supplied what the serving pool needs. A promise does not show that."""
    return {witness_id for witness_id, reply in replies.items() if reply.promising_key is None}


class ReplyRecorder:
    """Group commit: the replies that arrive during a transaction, or during its first ``FLUSH_TICK_S``, share the next.

    Between regions a transaction takes up to two round trips, for which finality would otherwise wait twice.
    """

    def __init__(self, metadata: MetadataStore) -> None:
        self._metadata = metadata
        self._pending: dict[str, bytes] = {}
        self._open_batch: asyncio.Task[None] | None = None
        self._sent_batch: asyncio.Task[None] | None = None
        self._polls: dict[str, tuple[str, float]] = {}  # The epoch and the time of each member's last stored poll.

    async def record_reply(self, name: str, reply: WitnessReply, final_index: int) -> None:
        """Return once the reply is stored, or known to be redundant."""
        nonce, stored_at = self._polls.get(name, ("", 0.0))
        is_known_online = nonce == reply.nonce and time.monotonic() - stored_at < REWRITE_INTERVAL_S
        if reply.promising_key is None and reply.index <= final_index and (is_known_online or not reply.polled_at_ms):
            return
        self._pending[REPLY_PREFIX + name] = encode_message(reply)
        if self._open_batch is None:
            # An empty context, since the write conditions of the first request must not apply to the others.
            self._open_batch = asyncio.create_task(self._write_batch(), context=contextvars.Context())
            self._open_batch.add_done_callback(lambda task: task.cancelled() or task.exception())
        await asyncio.shield(self._open_batch)
        if reply.polled_at_ms:
            self._polls[name] = reply.nonce, time.monotonic()

    async def _write_batch(self) -> None:
        if self._sent_batch is not None and not self._sent_batch.done():
            await asyncio.wait([self._sent_batch], timeout=FLUSH_TICK_S)
        records, self._pending = iter(self._pending.items()), {}
        self._sent_batch, self._open_batch = self._open_batch, None
        # A late copy can store an earlier reply. That is harmless: it is still true, and the witness reports again.
        while batch := dict(islice(records, MAX_BATCH_REPLY_COUNT)):
            await self._metadata.transact({}, batch)


class ReplyTable:
    """One process's copy of the stored replies."""

    def __init__(self, metadata: MetadataStore) -> None:
        self._metadata = metadata
        self._replies: dict[str, WitnessReply] = {}

    async def run(self, notify: Callable[[], None]) -> None:
        async for _, records in self._metadata.watch(REPLY_PREFIX):
            for key, value in records.items():
                if value:  # The repair of a damaged reply empties it.
                    self._merge_reply(key.removeprefix(REPLY_PREFIX), decode_message(value, WitnessReply))
            notify()

    def _merge_reply(self, name: str, reply: WitnessReply) -> None:
        if (known := self._replies.get(name)) is not None and known.nonce == reply.nonce:
            index, polled_at_ms = max(known.index, reply.index), max(known.polled_at_ms, reply.polled_at_ms)
            reply = replace(reply, index=index, polled_at_ms=polled_at_ms)
        self._replies[name] = reply

    def select_replies(self, epoch: Epoch) -> dict[str, WitnessReply]:
        return {name: reply for name, reply in self._replies.items() if reply.nonce == epoch.nonce}


async def read_replies(metadata: MetadataStore, epoch: Epoch) -> dict[str, WitnessReply]:
    values = await metadata.get_prefix(REPLY_PREFIX)
    replies = (
        (key.removeprefix(REPLY_PREFIX), decode_message(value, WitnessReply)) for key, value in values.items() if value
    )
    return {name: reply for name, reply in replies if reply.nonce == epoch.nonce}
