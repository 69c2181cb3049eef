"""The request signature that a slot keeps for each answer, so that the receiving node cannot replace the answer."""

from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress

from coframe.protocol.administration import MEMBER_KEY_PATH
from coframe.protocol.api import KeyRotation
from coframe.protocol.authorization import RequestClaim, SignedRequest
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Digest, Message
from coframe.protocol.errors import CoframeError, Reason, RefusalError
from coframe.protocol.signatures import Signature, Signed, verify_message

MAX_TARGET_LENGTH = 128


class AnswerSignature(Message, frozen=True):
    public_key: Digest
    signature: Signature
    target: str

    def check_target(self, round_number: int, exchange_index: int) -> None:
        """The receiving node checks this too, or a forger could choose a spelling that excuses its answer."""
        expected = f"/v1/rounds/{round_number}/answers/{exchange_index}"
        if self.target.partition("?")[0] != expected or len(self.target) > MAX_TARGET_LENGTH:
            raise RefusalError(
                Reason.MALFORMED_REQUEST,
                f"the target is {self.target[:200]!a}, expected the path {expected} and at most {MAX_TARGET_LENGTH} "
                "characters",
            )


def list_successive_keys(pool: str, roster_key: str, requests: Iterable[SignedRequest]) -> list[str]:
    """Return ``roster_key``, and each key to which its holder has rotated in ``requests``, which are in order."""
    keys = [roster_key]
    for request in requests:
        if request.path == MEMBER_KEY_PATH and request.public_key in keys:
            with suppress(CoframeError):
                request.verify(pool)
                keys.append(request.decode_body(Signed[KeyRotation]).message.public_key)
    return keys


def are_answers_signed(
    pool: str,
    round_number: int,
    public_keys: Collection[str],
    answers: Sequence[BlobRef],
    signatures: Sequence[AnswerSignature],
) -> bool:
    if len(signatures) != len(answers) or any(item.public_key not in public_keys for item in signatures):
        return False
    try:
        for exchange_index, (answer, item) in enumerate(zip(answers, signatures, strict=True)):
            item.check_target(round_number, exchange_index)
            claim = RequestClaim(pool, "PUT", item.target, answer.digest)
            verify_message(Signed(claim, item.signature), item.public_key)
    except RefusalError:
        return False
    return True
