"""The Authorization header, with which a member signs each request to the public API."""

import re
from functools import lru_cache
from typing import Literal, TypeVar
from urllib.parse import parse_qsl

from coframe.protocol.encoding import Digest, HashedMessage, Message, decode_message, hash_bytes
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.signatures import Signature, Signed, SigningKey, verify_message

AUTHORIZATION_SCHEME = "Coframe"
REQUEST_DIGEST_HEADER = "Coframe-Request-Digest"  # On each reply. Releases before 0.4.0 send none.
_AUTHORIZATION_PATTERN = re.compile(AUTHORIZATION_SCHEME + r" ([0-9a-f]{64}) ([0-9a-f]{128}) (?:([0-9a-f]{64})|-)")
VERIFIED_REQUEST_COUNT = 16_384

T = TypeVar("T")


class RequestClaim(HashedMessage, frozen=True):
    """What a member signs to authenticate one request."""

    hash_domain = "RequestClaim"

    pool: Digest
    method: str
    target: str  # The path and the query string, as sent.
    body_hash: Digest | None  # None if there is no body, and for a payload, whose hash the commitment binds.
    version: Literal[1] = 1


@lru_cache(VERIFIED_REQUEST_COUNT)
def _verify_stored_claim(claim: RequestClaim, signature: str, public_key: str) -> None:
    verify_message(Signed(claim, signature), public_key)


class SignedRequest(Message, frozen=True):
    """A request with a JSON body, stored so that others can verify who asked for a change."""

    public_key: Digest
    signature: Signature
    method: str
    target: str
    body: str

    @classmethod
    def sign(cls, key: SigningKey, pool: str, method: str, target: str, body: bytes) -> "SignedRequest":
        signature = key.sign_message(RequestClaim(pool, method, target, hash_bytes(body))).signature
        return cls(key.public_key, signature, method, target, body.decode())

    @classmethod
    def from_header(cls, authorization: str, method: str, target: str, body: bytes) -> "SignedRequest":
        """``authorization`` has passed ``verify_authorization``."""
        _, public_key, signature, _ = authorization.split()
        return cls(public_key, signature, method, target, body.decode())

    @property
    def path(self) -> str:
        return self.target.partition("?")[0]

    @property
    def parameters(self) -> dict[str, str]:
        """The first value of a repeated parameter counts, as it does in the nodes' handlers."""
        return dict(reversed(parse_qsl(self.target.partition("?")[2], keep_blank_values=True)))

    def decode_body(self, body_type: type[T]) -> T:
        return decode_message(self.body.encode(), body_type)

    def verify(self, pool: str) -> None:
        claim = RequestClaim(pool, self.method, self.target, hash_bytes(self.body.encode()))
        _verify_stored_claim(claim, self.signature, self.public_key)


def build_authorization(key: SigningKey, claim: RequestClaim) -> str:
    """Return the Authorization header. It carries the body's hash, so a node can check it before the body arrives."""
    return f"{AUTHORIZATION_SCHEME} {key.public_key} {key.sign_message(claim).signature} {claim.body_hash or '-'}"


def compute_request_digest(authorization: str) -> str:
    """Return what identifies the request with this Authorization header in its reply. Equal requests share it."""
    return hash_bytes(authorization.encode(errors="replace"))[:16]


def verify_authorization(header: str, pool: str, method: str, target: str) -> tuple[str, str | None]:
    """Return the public key that signed the request, and the body hash that it claims."""
    match = _AUTHORIZATION_PATTERN.fullmatch(header)
    if match is None:
        expected = f"{AUTHORIZATION_SCHEME} PUBLIC_KEY SIGNATURE BODY_HASH"
        raise RefusalError(Reason.UNAUTHENTICATED, f"the Authorization header is missing or is not '{expected}'")
    public_key, signature, body_hash = match.groups()
    try:
        verify_message(Signed(RequestClaim(pool, method, target, body_hash), signature), public_key)
    except (RefusalError, UnicodeEncodeError) as error:
        message = f"key {public_key} did not sign {method} {target[:200]!a} for pool {pool}"
        raise RefusalError(Reason.UNAUTHENTICATED, message) from error
    return public_key, body_hash
