"""Each signed message that a caller can send, with each field and each signature changed in turn."""

import zlib
from collections.abc import Iterator
from dataclasses import dataclass
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.formats import get_round_format
from coframe.node.api import late_audit_routes, round_copy_routes
from coframe.node.recovery.event_records import EVENT_PREFIX
from coframe.node.recovery.log_state import REPLY_PREFIX
from coframe.node.recovery.mode import AwaitingWitnesses
from coframe.node.recovery.round_copies import ASSOCIATED_DATA, RoundCopy
from coframe.node.state.ledger import ATTEMPT_PREFIX, STATE_KEY, RoundState
from coframe.protocol.administration import ADOPTIONS_PATH, JOIN_PATH, MEMBER_KEY_PATH, REVOCATIONS_PATH, Adoption
from coframe.protocol.api import JoinRequest, KeyRotation, hash_invitation_key
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.cosignatures import Cosignature
from coframe.protocol.encoding import decode_message, encode_message, hash_message
from coframe.protocol.error_reports import ERROR_REPORT_PATH, ErrorReport, HeldOutScore
from coframe.protocol.errors import Reason
from coframe.protocol.events import Event, EventKind
from coframe.protocol.key_changes import KeySetChange, build_next_chain
from coframe.protocol.late_audits import LateAnswers
from coframe.protocol.members import Member, Role, Roster
from coframe.protocol.pool_log import (
    LOG_SYNC_PATH,
    LOG_UPLOAD_PATH,
    RECOVERY_REVISIONS_PATH,
    Discontinuity,
    EpochClaim,
    LogHead,
    LogSegment,
    RecoveryNeeds,
)
from coframe.protocol.recovery import DISCONTINUITY_PATH
from coframe.protocol.round_copies import RECOVERY_ROUNDS_PATH, SealedRound, encode_copy
from coframe.protocol.rounds import Commitment, Receipt
from coframe.protocol.sealing import PrivateKeys
from coframe.protocol.signatures import Signer, SigningKey, get_signatures, merge_signatures
from coframe.protocol.trust import TRUST_PATH, TrustRoot
from coframe.storage.clock import get_unix_time_ms
from tests.release.vectors import RECORD_2, REPORT_2, RESULT_2, SUBMISSION
from tests.support.api_node import enter_state

OTHER_KEY = SigningKey(bytes([7]) * 32)
REFUSAL_STATUSES = {400, 401, 403, 409}


@dataclass
class Case:
    key: SigningKey
    method: str
    target: str
    message: object
    is_envelope_fixed: bool = True  # False for a node's message, whose signatures the nodes verify and discard.
    may_be_ignored: bool = False  # A message that no longer supersedes the pool gets 200 without a verification.
    intact_refusal: Reason | None = None  # What the unchanged message gets after its verification.


def mutate_fields(value: object) -> Iterator[object]:
    """Yield ``value`` with each one of its JSON scalars, and each key of ``other_signatures``, changed."""
    if isinstance(value, dict):
        for name, item in value.items():
            yield from (value | {name: changed} for changed in mutate_fields(item))
            if len(name) == 64:
                yield {next(mutate_fields(key)) if key == name else key: other for key, other in value.items()}
    elif isinstance(value, list):
        for index, item in enumerate(value):
            yield from ([*value[:index], changed, *value[index + 1 :]] for changed in mutate_fields(item))
    elif isinstance(value, str):
        yield ("1" if value.startswith("0") else "0") + value[1:]
    elif isinstance(value, bool):
        yield not value
    else:
        yield 1 if value is None else value + 1


def extend_envelopes(value: object) -> Iterator[object]:
    """Yield ``value`` with an unsigned field, or a valid signature of another key, added to each signed message."""
    if isinstance(value, msgspec.Struct) and hasattr(value, "other_signatures"):
        yield replace(value, trust_version=(9, 9))
        yield replace(value, other_signatures={})
        for key, signature in (
            (OTHER_KEY.public_key, OTHER_KEY.sign_message(value.message).signature),
            (
                next(reversed(get_signatures(value, OTHER_KEY.public_key))),
                "0" * 128,
            ),
        ):
            yield replace(value, other_signatures=(value.other_signatures or {}) | {key: signature})
    elif isinstance(value, msgspec.Struct):
        for name in value.__struct_fields__:
            yield from (replace(value, **{name: item}) for item in extend_envelopes(getattr(value, name)))
    elif isinstance(value, tuple):
        for index, item in enumerate(value):
            yield from ((*value[:index], changed, *value[index + 1 :]) for changed in extend_envelopes(item))


def sign_as_node(node, message):
    return replace(node.context.runtime.keys.signer.sign_message(message), trust_version=UNSET)


async def prepare_join(node):
    await node.put_member(Member("invited", invitation_hash=hash_invitation_key(OTHER_KEY.public_key)))
    key = SigningKey(bytes(32))
    return Case(key, "POST", JOIN_PATH, JoinRequest.sign(OTHER_KEY.seed.hex(), key.public_key))


async def prepare_rotation(node):
    key = SigningKey(bytes(32))
    rotation = key.sign_message(KeyRotation(node.pool_id, "site", key.public_key))
    return Case(await node.enroll_member("site"), "POST", MEMBER_KEY_PATH, rotation)


async def prepare_cosignature(node):
    key = await node.enroll_member("auditor", Role.AUDITOR)
    cosignature = Cosignature(node.pool_id, "auditor", key.public_key, 0, 0, "a" * 64)
    return Case(key, "PUT", "/v1/cosignature", key.sign_message(cosignature))


async def prepare_error_report(node):
    key = await node.enroll_member("site")
    report = ErrorReport(node.pool_id, "site", key.public_key, (HeldOutScore(0, 1, 1, 1, 1),))
    return Case(key, "PUT", ERROR_REPORT_PATH, key.sign_message(report))


async def prepare_commitment(node):
    key, context = await node.enroll_member("site"), node.context
    roster, genesis = await context.records.store_message(Roster({"site": key.public_key})), context.runtime.genesis
    record = replace(RECORD_2, roster=roster, config=genesis.config)
    state = RoundState("open", genesis, record, "5" * 64, get_unix_time_ms())
    await context.runtime.metadata.transact({}, {STATE_KEY: encode_message(state)})
    await context.view.refresh()
    config = await context.records.get_config(genesis.config)
    size = get_round_format(config.version).get_payload_size(config)
    commitment = Commitment(1, hash_message(record), 0, "site", "a" * 64, size, "b" * 64)
    return Case(key, "POST", "/v1/rounds/1/commitment", key.sign_message(commitment))


async def prepare_late_answers(node):
    """The test's fixture provides the ended round in which the site's audit has timed out."""
    key, answer = await node.enroll_member("north"), describe_blob(BlobKind.SUBMISSION, 1, b"answer")
    answers = LateAnswers(hash_message(SUBMISSION.commitment.message), (answer,))
    return Case(key, "POST", "/v1/rounds/1/late-answers", key.sign_message(answers))


@pytest.fixture(autouse=True)
def timed_out_audit(api_node, monkeypatch):
    report = replace(REPORT_2, record=replace(RECORD_2, config=api_node.context.runtime.genesis.config))
    ended = SimpleNamespace(report=report, submissions={"north": replace(SUBMISSION, answers=())})
    read_progress = late_audit_routes._read_progress

    async def read_timed_out_progress(call, name):
        with monkeypatch.context() as patch:
            standings = {"north": SimpleNamespace(timeout_round=1)}
            patch.setattr(call.context.records, "get_standings", AsyncMock(return_value=standings))
            patch.setattr(call.context.records, "get_ended_round", AsyncMock(return_value=ended))
            return await read_progress(call, name)

    monkeypatch.setattr(late_audit_routes, "_read_progress", read_timed_out_progress)
    monkeypatch.setattr(late_audit_routes, "_build_status", AsyncMock(return_value=None))


async def prepare_receipt(node):
    key, receipt = await node.enroll_member("site"), sign_as_node(node, Receipt(1, "site", "a" * 64))
    return Case(key, "POST", "/v1/rounds/1/proof", receipt, False, intact_refusal=Reason.WRONG_ROUND)


async def prepare_later_head(node):
    """Every member has the promise of the current epoch."""
    key, state = await node.enroll_member("viewer", Role.VIEWER), await node.context.ledger.log.refresh()
    promise = sign_as_node(node, EpochClaim(node.pool_id, state.mode.epoch))
    head = sign_as_node(node, LogHead(node.pool_id, state.mode.epoch, state.tail.index + 1, "a" * 64, 0))
    return Case(key, "POST", LOG_SYNC_PATH, {"promise": encode_message(promise), "head": head}, False, True)


async def prepare_later_promise(node):
    key, epoch = await node.enroll_member("viewer", Role.VIEWER), node.context.ledger.log.state.mode.epoch
    promise = sign_as_node(node, EpochClaim(node.pool_id, replace(epoch, number=epoch.number + 1)))
    return Case(key, "POST", LOG_SYNC_PATH, {"promise": promise, "head": b"null"}, False)


async def prepare_log(node):
    log = node.context.ledger.log
    previous = (await log.read_entries(log.state.tail))[-1]
    entry = replace(previous, index=previous.index + 1, previous_hash=hash_message(previous), is_snapshot=False)
    head = sign_as_node(node, LogHead(node.pool_id, entry.epoch, entry.index, hash_message(entry), 0))
    await enter_state(node, "recovering")
    return Case(OTHER_KEY, "POST", LOG_UPLOAD_PATH, LogSegment(head, (previous, entry)), False, True)


async def prepare_headers(node):
    key, genesis = await node.enroll_member("site"), node.context.runtime.genesis
    await enter_state(node, "recovering")
    mode = node.context.ledger.log.state.mode
    await node.update_log_state(mode=AwaitingWitnesses(mode.epoch, replace(mode.plan, needs=RecoveryNeeds(1, ()))))
    header = replace(genesis, number=1, round_number=1, parent_hash=hash_message(genesis))
    return Case(key, "POST", RECOVERY_REVISIONS_PATH, [sign_as_node(node, header)], False)


async def prepare_trust_chain(node):
    await enter_state(node, "recovering")
    chain = node.context.runtime.keys.trust_root.chain
    chain = build_next_chain(chain, node.root_keys, KeySetChange(), PrivateKeys("3" * 64))
    return Case(OTHER_KEY, "PUT", TRUST_PATH, chain)


async def prepare_discontinuity(node):
    await enter_state(node, "recovering")
    headers = {"Authorization": node.sign_request(node.administrator_key, "GET", DISCONTINUITY_PATH)}
    response = await node.client.get(DISCONTINUITY_PATH, headers=headers)
    signed = Signer(node.root_keys.signing_key).sign_message(decode_message(await response.read(), Discontinuity))
    return Case(node.administrator_key, "POST", f"{DISCONTINUITY_PATH}?no_other_disks=1", signed)


async def prepare_adoption(node):
    adoption = Adoption(node.context.runtime.keys.trust_root.trust_version, "a" * 64)
    signed = Signer(node.root_keys.signing_key).sign_message(adoption)
    return Case(node.administrator_key, "POST", ADOPTIONS_PATH, signed)


def embed_encoded(message):
    """In a dictionary, ``bytes`` are JSON that no mutation changes."""
    if not isinstance(message, dict):
        return message, {}
    fixed = {name: msgspec.Raw(value) for name, value in message.items() if isinstance(value, bytes)}
    return {name: value for name, value in message.items() if name not in fixed}, fixed


@pytest.mark.parametrize(
    "prepare_case",
    [
        prepare_join,
        prepare_rotation,
        prepare_cosignature,
        prepare_error_report,
        prepare_commitment,
        prepare_late_answers,
        prepare_receipt,
        prepare_later_head,
        prepare_later_promise,
        prepare_log,
        prepare_headers,
        prepare_trust_chain,
        prepare_discontinuity,
        prepare_adoption,
    ],
)
async def test_changed_message_is_refused_and_changes_nothing(api_node, prepare_case):
    """Only the notes of the caller's own poll, and of its refused commitment, may change."""
    case = await prepare_case(api_node)
    message, fixed_fields = embed_encoded(case.message)

    async def send_message(message):
        return await api_node.send_request(
            case.key, case.method, case.target, message | fixed_fields if fixed_fields else message
        )

    records = await api_node.read_records(REPLY_PREFIX, ATTEMPT_PREFIX)
    mutations = [*mutate_fields(msgspec.json.decode(encode_message(message)))]
    mutations += extend_envelopes(message) if case.is_envelope_fixed else ()
    for mutation in mutations:
        status, refusal = await send_message(mutation)
        assert status in REFUSAL_STATUSES or (status == 200 and case.may_be_ignored), mutation
        assert refusal is None or refusal.reason != case.intact_refusal, mutation
        assert await api_node.read_records(REPLY_PREFIX, ATTEMPT_PREFIX) == records, mutation
    _, refusal = await send_message(message)
    if case.intact_refusal is None:
        assert await api_node.read_records(REPLY_PREFIX, ATTEMPT_PREFIX) != records, refusal
    else:
        assert refusal.reason is case.intact_refusal


async def test_changed_round_copy_is_refused_and_changes_nothing(api_node, monkeypatch):
    """A site can change the sealed bytes. A stolen data key can also change the signed result inside them."""
    key, runtime = await api_node.enroll_member("site"), api_node.context.runtime
    await enter_state(api_node, "recovering")
    mode, data_key = api_node.context.ledger.log.state.mode, runtime.keys.data_key
    await api_node.update_log_state(mode=replace(mode, plan=replace(mode.plan, missing_round=1)))
    monkeypatch.setattr(round_copy_routes, "store_copy", store_copy := AsyncMock(return_value={}))

    def seal_result(signed) -> SealedRound:
        copy = RoundCopy(signed, None, 0, runtime.genesis, runtime.genesis, (), zlib.compress(b"{}"))
        return SealedRound(data_key.version, data_key.encrypt(msgspec.msgpack.encode(copy), ASSOCIATED_DATA), None)

    async def send_copy(sealed: SealedRound) -> int:
        return (await api_node.send_request(key, "PUT", f"{RECOVERY_ROUNDS_PATH}/1", encode_copy(sealed, b"")))[0]

    sealed, records = seal_result(signed := sign_as_node(api_node, RESULT_2)), await api_node.read_records()
    mutations = [replace(sealed, key_version=sealed.key_version + offset) for offset in (-1, 1)]
    for index in (0, len(sealed.ciphertext) // 2, len(sealed.ciphertext) - 1):
        ciphertext = bytearray(sealed.ciphertext)
        ciphertext[index] ^= 1
        mutations.append(replace(sealed, ciphertext=bytes(ciphertext)))
    mutations += map(seal_result, mutate_fields(msgspec.to_builtins(signed)))
    for mutation in mutations:
        assert await send_copy(mutation) in (REFUSAL_STATUSES if mutation.key_version else {503}), mutation
    assert not store_copy.called and await api_node.read_records() == records
    assert await send_copy(sealed) == 200 and store_copy.called


async def test_changed_request_is_refused_and_changes_nothing(api_node):
    """The Authorization header is the signature of every administrator's change, and of an audit's answer."""
    await api_node.enroll_member("site")
    key, body, records = api_node.administrator_key, b'["site"]', await api_node.read_records()
    header = api_node.sign_request(key, "POST", REVOCATIONS_PATH, body)
    requests = [(" ".join(parts), REVOCATIONS_PATH, body) for parts in mutate_fields(header.split())]
    requests += [(header, f"{REVOCATIONS_PATH}?request=1", body), (header, REVOCATIONS_PATH, b'["site"] ')]
    requests += [(api_node.sign_request(key, "PUT", REVOCATIONS_PATH, body), REVOCATIONS_PATH, body)]
    for authorization, target, content in requests:
        assert (await api_node.send_authorized(authorization, "POST", target, content))[0] == 401
    assert await api_node.read_records() == records
    assert (await api_node.send_authorized(header, "POST", REVOCATIONS_PATH, body))[0] == 200


async def test_verifier_discards_the_unsigned_fields_of_a_stored_chain(api_node):
    """Release 0.5.0 stored such a chain, and its clients took the field for the version of each reply."""
    chain = api_node.context.runtime.keys.trust_root.chain
    foreign = Signer(OTHER_KEY).sign_message(chain.root)
    root = replace(merge_signatures([chain.roots[0], foreign]), trust_version=(9, 9))
    assert TrustRoot.from_confirmed_chain(chain.pool_id, replace(chain, roots=(root,))).chain == chain


async def test_serving_pool_reads_no_uploaded_log(api_node):
    """A later log comes with a report, which starts a recovery."""
    key = await api_node.enroll_member("site", is_revoked=True)
    await enter_state(api_node, "serving")
    assert await api_node.send_request(key, "POST", LOG_UPLOAD_PATH, b"not a log") == (200, None)


async def test_member_that_brings_a_chain_is_not_the_actor_of_the_key_change(api_node):
    key, keys = await api_node.enroll_member("viewer", Role.VIEWER), api_node.context.runtime.keys
    for caller in (key, api_node.administrator_key):
        chain = build_next_chain(keys.trust_root.chain, api_node.root_keys, KeySetChange())
        assert await api_node.send_request(caller, "PUT", TRUST_PATH, chain) == (200, None)
    records = await api_node.context.runtime.metadata.get_prefix(EVENT_PREFIX)
    events = [event for value in records.values() for event in decode_message(value, list[Event])]
    assert [event.actor for event in events if event.kind is EventKind.KEYS_CHANGED] == [None, "admin"]


async def test_headers_restart_no_adoption_once_the_recovery_has_its_chain(api_node):
    """So a revoked node key, which may sign a stored header, cannot delay a recovery that could otherwise end."""
    case = await prepare_headers(api_node)
    mode = api_node.context.ledger.log.state.mode
    await api_node.update_log_state(mode=replace(mode, plan=replace(mode.plan, needs=RecoveryNeeds(None, ()))))
    records = await api_node.read_records()
    assert await api_node.send_request(case.key, case.method, case.target, case.message) == (200, None)
    assert await api_node.read_records() == records
