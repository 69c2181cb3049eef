from pathlib import Path

import pytest
from blake3 import blake3
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from coframe.formats import get_round_format
from coframe.protocol.authorization import RequestClaim, build_authorization, verify_authorization
from coframe.protocol.blobs import BlobKind, describe_blob, verify_blob
from coframe.protocol.challenges import derive_challenge_seed
from coframe.protocol.encoding import decode_message, describe_decode_error, encode_message, hash_message
from coframe.protocol.errors import IntegrityError, Reason, RefusalError
from coframe.protocol.rounds import (
    Commitment,
    Receipt,
    hash_round_secret,
)
from coframe.protocol.signatures import Signed, SigningKey, verify_message

KEY = SigningKey(bytes(range(32)))
SECRET = "44" * 32
hash_accepted_commitments = get_round_format(1).records.hash_accepted_commitments
COMMITMENT = Commitment(7, "11" * 32, 6, "Nordlager Süd", "22" * 32, 1024, "33" * 32)
SIGNED_BYTES = encode_message(KEY.sign_message(COMMITMENT))


def test_specification_vector_matches():
    text = (Path(__file__).parents[2] / "docs/formats/messages.md").read_text()
    lines = text.split("```text\n")[1].split("\n```")[0].splitlines()
    answer = describe_blob(BlobKind.SUBMISSION, 7, b"answer")
    assert {line[:16].strip(): line[16:] for line in lines} == {
        "commitment": encode_message(COMMITMENT).decode(),
        "message hash": hash_message(COMMITMENT),
        "public key": KEY.public_key,
        "signature": KEY.sign_message(COMMITMENT).signature,
        "secret hash": hash_round_secret(SECRET),
        "second seed": derive_challenge_seed(4, SECRET, COMMITMENT, [answer]).hex(),
        "accepted hash": hash_accepted_commitments([COMMITMENT]),
    }


def test_message_hash_follows_the_specification():
    data = encode_message(COMMITMENT)
    hasher = blake3(len(data).to_bytes(8, "little") + data, derive_key_context="coframe v1 Commitment")
    assert hash_message(COMMITMENT) == hasher.hexdigest()


def test_accepted_hash_ignores_order_but_not_membership():
    other = replace(COMMITMENT, participant="other")
    assert hash_accepted_commitments([COMMITMENT, other]) == hash_accepted_commitments([other, COMMITMENT])
    assert hash_accepted_commitments([COMMITMENT, other]) != hash_accepted_commitments([COMMITMENT])


@pytest.mark.parametrize(
    "signed",
    [
        Signed(replace(COMMITMENT, round_number=8), KEY.sign_message(COMMITMENT).signature),
        Signed(Receipt(7, "Nordlager Süd", "11" * 32), KEY.sign_message(COMMITMENT).signature),
        SigningKey(bytes(32)).sign_message(COMMITMENT),
    ],
)
def test_wrong_signature_is_refused(signed):
    with pytest.raises(RefusalError) as error:
        verify_message(signed, KEY.public_key)
    assert error.value.reason == Reason.INVALID_SIGNATURE


@pytest.mark.parametrize(
    ("old", "new", "expected_text"),
    [
        (b'"version":1', b'"version":2', "version"),
        (b'"version":1', b'"version":1,"extra":0', "extra"),
        (b'"round_number":7', b'"round_number":-7', "round_number"),
        (b'"round_number":7', b'"round_number":7.5', "round_number"),
        (b"Nordlager", b"Nord\\nlager", "participant"),
        (b'3333"', b'33AA"', "trace_root"),
    ],
)
def test_invalid_field_is_named(old, new, expected_text):
    with pytest.raises(RefusalError, match=expected_text) as error:
        decode_message(SIGNED_BYTES.replace(old, new), Signed[Commitment])
    assert error.value.reason == Reason.MALFORMED_REQUEST


@settings(derandomize=True, max_examples=500, deadline=None)
@given(st.integers(0, len(SIGNED_BYTES) - 1), st.integers(0, 8), st.binary(max_size=8))
def test_mutated_commitment_is_refused_or_unchanged(offset, removed_count, inserted):
    data = SIGNED_BYTES[:offset] + inserted + SIGNED_BYTES[offset + removed_count :]
    try:
        commitment = verify_message(decode_message(data, Signed[Commitment]), KEY.public_key)
    except RefusalError as error:
        assert error.reason in (Reason.MALFORMED_REQUEST, Reason.INVALID_SIGNATURE)
    else:
        assert commitment == COMMITMENT


def test_deeply_nested_message_is_refused():
    with pytest.raises(RefusalError, match="invalid"):
        decode_message(b'{"message":' + b"[" * 100_000, Signed[Commitment])


@pytest.mark.parametrize("body_hash", [None, "55" * 32])
def test_authorization_binds_pool_method_target_and_body(body_hash):
    header = build_authorization(KEY, RequestClaim("66" * 32, "PUT", "/v1/a?b=1", body_hash))
    assert verify_authorization(header, "66" * 32, "PUT", "/v1/a?b=1") == (KEY.public_key, body_hash)
    for arguments in [
        (header, "77" * 32, "PUT", "/v1/a?b=1"),
        (header, "66" * 32, "GET", "/v1/a?b=1"),
        (header, "66" * 32, "PUT", "/v1/a?b=2"),
        (header, "66" * 32, "PUT", "/v1/a?b=\udcff"),
        (f"{header.rsplit(' ', 1)[0]} {'88' * 32}", "66" * 32, "PUT", "/v1/a?b=1"),
        ("", "66" * 32, "PUT", "/v1/a?b=1"),
    ]:
        with pytest.raises(RefusalError) as error:
            verify_authorization(*arguments)
        assert error.value.reason == Reason.UNAUTHENTICATED


def test_changed_blob_is_detected():
    blob = describe_blob(BlobKind.RECORD, 3, b"content")
    verify_blob(blob, b"content")
    with pytest.raises(IntegrityError, match=blob.digest):
        verify_blob(blob, b"contenT")


def test_search_for_an_unknown_version_reads_only_the_ends_of_a_large_message():
    """Any caller can send the message, and the search runs on the event loop."""
    padding, version = b" " * (1 << 20), b'"version":99}'
    assert "version is 99" in describe_decode_error(padding + version, ValueError("invalid"))
    assert describe_decode_error(padding + version + padding, ValueError("invalid")) == "invalid"
