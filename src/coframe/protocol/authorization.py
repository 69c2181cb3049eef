"""The Authorization header, with which a member signs each request to the public API."""

import re
from typing import Literal

from coframe.protocol.encoding import Digest, HashedMessage, hash_bytes
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.signatures import Signed, SigningKey, verify_message

AUTHORIZATION_SCHEME = "Coframe"
REQUEST_DIGEST_HEADER = "Coframe-Request-Digest"  # On each reply. Releases before 0.4.0 send none.
_AUTHORIZATION_PATTERN = re.compile(AUTHORIZATION_SCHEME + r" ([0-9a-f]{64}) ([0-9a-f]{128}) (?:([0-9a-f]{64})|-)")


class RequestClaim(HashedMessage, frozen=True):
    """What a member signs to authenticate one request."""

    hash_domain = "RequestClaim"

    pool: Digest
    method: str
    target: str  # The path and the query string, as sent.
    body_hash: Digest | None  # None if there is no body, and for a payload, whose hash the commitment binds.
    version: Literal[1] = 1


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
