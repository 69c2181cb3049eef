"""Seals an ended round for the sites, and stores the copy that a site returns to a recovery."""

import asyncio
import zlib
from itertools import islice

import msgspec

from coframe.formats.base_weights import load_conversion, needs_conversion
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.recovery.event_records import EVENT_PREFIX
from coframe.node.recovery.inputs import RESULT_COPY_PREFIX, WEIGHTS_PREFIX, SuppliedResult
from coframe.node.recovery.log_state import LogTail
from coframe.node.runtime import NodeRuntime
from coframe.node.state.ledger import Ledger, format_numbered_key
from coframe.node.state.records import Records
from coframe.node.state.weight_rebuilder import apply_update
from coframe.protocol.blobs import BlobRef, verify_blob
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import Bytes, Count, Message, decode_message, encode_message, hash_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.round_copies import MAX_SEALED_ROUND_SIZE, SealedRound
from coframe.protocol.rounds import Revision, RoundReport, RoundResult
from coframe.protocol.signatures import Signed
from coframe.storage.blobs import BlobStore
from coframe.storage.blobs.presence import find_blob, has_blob
from coframe.storage.metadata import MetadataStore

ASSOCIATED_DATA = b"round copy"
EVENT_SECTION_SIZE = 32 << 10  # Compressed and padded, so that a site learns nothing about the events.
EVENT_INDEX_COUNT = 1024  # A copy has the newest events of this many log entries.
MAX_EVENT_RECORD_COUNT = 8192
MAX_CONTENT_SIZE = MAX_SEALED_ROUND_SIZE * 2 // 3  # Base64 adds a third.


class RoundCopy(Message, frozen=True):
    """The plaintext of a ``SealedRound``. The size of each blob is public."""

    result: Signed[RoundResult]
    previous_report: BlobRef | None  # Links the copies to a chain. None in round 1.
    era: Count  # Of the log when the copy was sealed.
    base: Revision
    best: Revision
    blobs: tuple[tuple[BlobRef, bytes], ...]  # The report, and the records that the previous round did not name.
    events: bytes


async def _read_event_section(metadata: MetadataStore, newest_index: int) -> bytes:
    start_key = format_numbered_key(EVENT_PREFIX, max(0, newest_index - EVENT_INDEX_COUNT))
    records = await metadata.get_first_records(start_key, EVENT_PREFIX + ":", MAX_EVENT_RECORD_COUNT)

    def compress_newest_records() -> bytes:
        count = len(records)
        while True:
            newest = {key: value.decode() for key, value in islice(reversed(records.items()), count)}
            if len(compressed := zlib.compress(encode_message(newest))) <= EVENT_SECTION_SIZE:
                return compressed.ljust(EVENT_SECTION_SIZE, b"\0")
            count = count * EVENT_SECTION_SIZE * 9 // (10 * len(compressed))

    return await asyncio.to_thread(compress_newest_records)


def decode_event_records(copy: RoundCopy) -> dict[str, bytes]:
    texts = decode_message(zlib.decompressobj().decompress(copy.events), dict[str, str])
    return {key: text.encode() for key, text in texts.items() if key.startswith(EVENT_PREFIX)}


async def _list_records(records: Records, report: RoundReport) -> list[BlobRef]:
    return [*report.record.list_records(), *(await records.get_config(report.record.config)).list_blobs()]


async def seal_round(
    runtime: NodeRuntime, ledger: Ledger, records: Records, signed: Signed[RoundResult], report: RoundReport
) -> SealedRound:
    """``report`` is that of ``signed``, and the end of its round is final."""
    result, record, previous_report = signed.message, report.record, None
    if result.round_number == 1:
        genesis_config = (await ledger.get_revision(0)).config
        known_blobs = [genesis_config, *(await records.get_config(genesis_config)).list_blobs()]
    else:
        previous_report = (await ledger.get_result(result.round_number - 1)).report
        known_blobs = await _list_records(records, await records.read_message(previous_report, RoundReport))
    contents, size = [], 0
    for blob in (result.report, *await _list_records(records, report)):
        if blob not in known_blobs and size + blob.size <= MAX_CONTENT_SIZE:
            contents.append((blob, bytes(await runtime.blobs.get(blob))))
            size += blob.size
    state, data_key = await ledger.log.refresh(), runtime.keys.data_key
    base, best = await ledger.get_revision(record.base_revision), await ledger.get_revision(record.best_revision)
    events = await _read_event_section(runtime.metadata, state.tail.index)
    copy = RoundCopy(signed, previous_report, state.mode.epoch.era, base, best, tuple(contents), events)
    with records.older_round_work.measure_work():
        ciphertext = data_key.encrypt(msgspec.msgpack.encode(copy), ASSOCIATED_DATA)
    return SealedRound(data_key.version, ciphertext, report.revision.update if report.revision else None)


def open_copy(keys: NodeKeys, sealed: SealedRound, tail: LogTail) -> RoundCopy:
    """Raises ``IntegrityError`` or ``RefusalError`` unless the history of ``tail`` can have the round."""
    if sealed.key_version > keys.data_key.version:
        raise IntegrityError(f"the copy has data key {sealed.key_version}, expected at most {keys.data_key.version}")
    plaintext = keys.get_data_key(sealed.key_version).decrypt(sealed.ciphertext, ASSOCIATED_DATA)
    try:
        copy = msgspec.msgpack.decode(plaintext, type=RoundCopy)
    except msgspec.DecodeError as error:  # A stolen data key can encrypt anything.
        raise IntegrityError(f"the decrypted copy is malformed: {error}") from error
    number = keys.trust_root.verify_stored_message(copy.result, keys.trust_root.region_threshold).round_number
    discontinuities = (signed.message for signed in tail.discontinuities)
    is_abandoned = any(copy.era < item.epoch.era and item.round_number <= number for item in discontinuities)
    if is_abandoned or tail.epoch is None or copy.era > tail.epoch.era:
        raise IntegrityError(f"the copy of round {number} is of era {copy.era}, which may have another history")
    return copy


async def _require_blob(blobs: BlobStore, blob: BlobRef) -> memoryview:
    if (data := await find_blob(blobs, blob, is_majority_sufficient=True)) is None:
        raise IntegrityError(f"the nodes lack the {blob.kind} blob {blob.digest} of round {blob.round_number}")
    return data


async def _restore_weights(
    blobs: BlobStore, ledger: Ledger, copy: RoundCopy, report: RoundReport, update: Bytes
) -> None:
    """Store the round's converted weights, its update and the weights of its revision."""
    record = report.record
    config = decode_message(await _require_blob(blobs, record.config), PoolConfig)
    for blob in (*record.list_records(), *config.list_blobs()):
        await _require_blob(blobs, blob)
    for revision, weights in {(copy.base, record.base_weights), (copy.best, record.best_weights)}:
        if needs_conversion(revision, config) and not await has_blob(blobs, weights, is_majority_sufficient=True):
            genesis = await ledger.get_revision(0)
            compute_weights = await load_conversion(lambda blob: _require_blob(blobs, blob), genesis, revision, config)
            await blobs.put(weights, await asyncio.to_thread(compute_weights, 1))
        await _require_blob(blobs, weights)
    if report.revision is not None and report.revision.update is not None:
        await blobs.put(report.revision.update, update)
        output = allocate_buffer(report.revision.weights.size)
        await asyncio.to_thread(apply_update, report.revision, await blobs.get(record.base_weights), update, output)
        await blobs.put(report.revision.weights, output)


async def store_copy(blobs: BlobStore, ledger: Ledger, copy: RoundCopy, update: Bytes) -> dict[str, bytes]:
    """Store the blobs of ``copy``, and return the records that give its result to the recovery.

    Raises ``IntegrityError`` if a blob is damaged, or a replay would lack more than the round's submissions.
    """
    result, contents = copy.result.message, dict(copy.blobs)
    if (data := contents.pop(result.report, None)) is None:
        raise IntegrityError(f"the copy of round {result.round_number} has no report")
    verify_blob(result.report, data)
    report = decode_message(data, RoundReport)
    for blob, content in contents.items():
        await blobs.put(blob, content)
    await _restore_weights(blobs, ledger, copy, report, update)
    await blobs.put(result.report, data)  # Last, since a recovery keeps a stored result whose report exists.
    named_blobs = [result.report, *report.list_weight_blobs()]
    supplied = SuppliedResult(result, copy.previous_report)
    records = {WEIGHTS_PREFIX + blob.digest: encode_message(blob) for blob in named_blobs}
    return records | {RESULT_COPY_PREFIX + hash_message(result): encode_message(supplied)}
