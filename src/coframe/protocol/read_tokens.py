"""Expiring read-only tokens for browsers and Prometheus, which cannot sign each request.

A member signs a token offline. It opens only the dashboard and the metrics, and only while that member's key is valid.
"""

import base64
import struct
from typing import Literal

from coframe.protocol.encoding import Count, Digest, HashedMessage
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.signatures import Signed, SigningKey, verify_message

TOKEN_PREFIX = "coframe1_"
_LAYOUT = struct.Struct("<32sI64s")  # The public key, the expiry and the signature.


class ReadClaim(HashedMessage, frozen=True):
    hash_domain = "ReadClaim"

    pool: Digest
    expires_at_s: Count  # Unix time.
    version: Literal[1] = 1


def create_read_token(key: SigningKey, pool: str, expires_at_s: int) -> str:
    signature = key.sign_message(ReadClaim(pool, expires_at_s)).signature
    data = _LAYOUT.pack(bytes.fromhex(key.public_key), expires_at_s, bytes.fromhex(signature))
    return TOKEN_PREFIX + base64.urlsafe_b64encode(data).decode().rstrip("=")


def verify_read_token(token: str, pool: str, now_s: float) -> str:
    """Return the public key that signed ``token``. Raises ``RefusalError`` with ``UNAUTHENTICATED``."""
    if not token.startswith(TOKEN_PREFIX):
        message = f"the token does not start with {TOKEN_PREFIX}; create one with `coframe pool token`"
        raise RefusalError(Reason.UNAUTHENTICATED, message)
    try:
        data = base64.b64decode(token.removeprefix(TOKEN_PREFIX) + "==", b"-_", validate=True)
        public_key, expires_at_s, signature = _LAYOUT.unpack(data)
        verify_message(Signed(ReadClaim(pool, expires_at_s), signature.hex()), public_key.hex())
    except (struct.error, ValueError, RefusalError) as error:
        message = "the token is incomplete, or is not for this pool; create one with `coframe pool token`"
        raise RefusalError(Reason.UNAUTHENTICATED, message) from error
    if now_s >= expires_at_s:
        raise RefusalError(Reason.UNAUTHENTICATED, f"the token expired {now_s - expires_at_s:.0f} s ago")
    return str(public_key.hex())
