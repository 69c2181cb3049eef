"""A node's offer of a new key, and the proof that it comes from that node.

Any node can answer the holder of the root key, and could offer keys of its own for the nodes of other regions. So an
offer is signed with the key of the API certificate that the administrator has issued for the node's index.

A cutoff, by decimal node index, is a Unix time in seconds. The certificates of that index that expire before it are
retired: they were issued for a node that has since been removed or replaced.
"""

from collections.abc import Mapping
from contextlib import suppress
from typing import Literal

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.protocol.encoding import Count, Digest, HashedMessage, hash_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.sealing import PublicKeys

_ALGORITHM = ec.ECDSA(hashes.SHA256())


class KeyOffer(HashedMessage, frozen=True):
    """A key that a node has generated and stored."""

    hash_domain = "KeyOffer"

    node_index: Count
    keys: PublicKeys
    request_id: Digest | None  # Of the last request that the node has answered.
    replaces_lost_key: bool  # Whether the node lacks the private key of its certificate.
    certificate: bytes = b""  # DER
    signature: bytes = b""  # Of the hash of the offer without it. ECDSA gives another one each time.
    version: Literal[5] = 5
    cross_certificate: bytes | UnsetType = UNSET  # DER. Of a rotated authority that has issued ``certificate``.

    def remove_signature(self) -> "KeyOffer":
        return replace(self, signature=b"")


def format_certificate_name(node_index: int) -> str:
    return f"node-{node_index}"


def sign_offer(offer: KeyOffer, key_pair: bytes) -> KeyOffer:
    """``key_pair`` is in PEM. Raises ``IntegrityError`` if it is damaged."""
    try:
        certificate, *cross_certificates = x509.load_pem_x509_certificates(key_pair)
        private_key = serialization.load_pem_private_key(key_pair, None)
    except (ValueError, TypeError, UnsupportedAlgorithm) as error:
        raise IntegrityError(f"the API key pair is unreadable: {error}") from error
    if not isinstance(private_key, ec.EllipticCurvePrivateKey):
        raise IntegrityError(f"the API key is a {type(private_key).__name__}, expected an elliptic-curve key")
    offer = replace(offer, certificate=certificate.public_bytes(serialization.Encoding.DER))
    if cross_certificates:
        offer = replace(offer, cross_certificate=cross_certificates[0].public_bytes(serialization.Encoding.DER))
    return replace(offer, signature=private_key.sign(bytes.fromhex(hash_message(offer)), _ALGORITHM))


def _find_issuer(offer: KeyOffer, authority: x509.Certificate) -> x509.Certificate:
    """After an interrupted rotation, the pool directory has the successor of the key set's ``authority``."""
    if offer.cross_certificate is not UNSET:
        with suppress(InvalidSignature, x509.ExtensionNotFound):
            successor = x509.load_der_x509_certificate(offer.cross_certificate)
            successor.verify_directly_issued_by(authority)
            if successor.extensions.get_extension_for_class(x509.BasicConstraints).value.ca:
                return successor
    return authority


def merge_cutoffs(*items: Mapping[str, int]) -> dict[str, int]:
    return {index: max(other.get(index, 0) for other in items) for item in items for index in item}


def is_offer_retired(offer: KeyOffer, cutoffs: Mapping[str, int]) -> bool:
    """``offer`` must be authentic."""
    if (cutoff := cutoffs.get(str(offer.node_index))) is None:
        return False
    return x509.load_der_x509_certificate(offer.certificate).not_valid_after_utc.timestamp() < cutoff


def is_offer_authentic(offer: KeyOffer, api_authority: str) -> bool:
    try:
        certificate = x509.load_der_x509_certificate(offer.certificate)
        certificate.verify_directly_issued_by(
            _find_issuer(offer, x509.load_pem_x509_certificate(api_authority.encode()))
        )
        if not isinstance(public_key := certificate.public_key(), ec.EllipticCurvePublicKey):
            return False
        public_key.verify(offer.signature, bytes.fromhex(hash_message(offer.remove_signature())), _ALGORITHM)
    except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion):
        return False
    return certificate.subject.rfc4514_string() == f"CN={format_certificate_name(offer.node_index)}"
