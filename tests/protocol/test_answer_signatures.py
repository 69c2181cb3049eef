import pytest
from msgspec.structs import replace

from coframe.protocol.administration import MEMBER_KEY_PATH
from coframe.protocol.answer_signatures import AnswerSignature, are_answers_signed, list_successive_keys
from coframe.protocol.api import KeyRotation
from coframe.protocol.authorization import SignedRequest
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.encoding import encode_message
from coframe.protocol.errors import RefusalError
from coframe.protocol.signatures import SigningKey

POOL = "ab" * 32
FIRST_KEY, SECOND_KEY, THIRD_KEY, HOST_KEY = (SigningKey(bytes([index]) * 32) for index in range(4))
ANSWER = describe_blob(BlobKind.SUBMISSION, 7, b"answer")


def sign_answer(key=FIRST_KEY, target="/v1/rounds/7/answers/0?offset=3", body=b"answer") -> AnswerSignature:
    return AnswerSignature(key.public_key, SignedRequest.sign(key, POOL, "PUT", target, body).signature, target)


def sign_rotation(key: SigningKey, next_key: SigningKey) -> SignedRequest:
    body = encode_message(next_key.sign_message(KeyRotation(POOL, "north", next_key.public_key)))
    return SignedRequest.sign(key, POOL, "POST", MEMBER_KEY_PATH, body)


def test_answer_with_its_request_signature_is_signed():
    assert are_answers_signed(POOL, 7, [FIRST_KEY.public_key], [ANSWER], [sign_answer()])


@pytest.mark.parametrize(
    "signatures",
    [
        [],
        [sign_answer(key=HOST_KEY)],
        [sign_answer(body=b"another answer")],
        [sign_answer(target="/v1/rounds/6/answers/0")],
        [sign_answer(target="/v1/rounds/7/answers/1")],
    ],
    ids=["absent", "other_key", "other_body", "other_round", "other_exchange"],
)
def test_answer_with_any_other_signature_is_not_signed(signatures):
    assert not are_answers_signed(POOL, 7, [FIRST_KEY.public_key], [ANSWER], signatures)


@pytest.mark.parametrize("target", ["/v1/rounds/07/answers/0", "/v1/rounds/7/answers/0?padding=" + 100 * "0"])
def test_target_that_would_excuse_a_forger_is_refused(target):
    with pytest.raises(RefusalError, match="expected the path /v1/rounds/7/answers/0"):
        sign_answer(target=target).check_target(7, 0)


def test_only_rotations_that_the_site_has_signed_add_keys():
    forged = replace(sign_rotation(HOST_KEY, HOST_KEY), public_key=FIRST_KEY.public_key)
    requests = [forged, sign_rotation(FIRST_KEY, SECOND_KEY), sign_rotation(HOST_KEY, HOST_KEY)]
    keys = list_successive_keys(POOL, FIRST_KEY.public_key, [*requests, sign_rotation(SECOND_KEY, THIRD_KEY)])
    assert keys == [FIRST_KEY.public_key, SECOND_KEY.public_key, THIRD_KEY.public_key]
