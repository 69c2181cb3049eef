"""The pool's certificate authorities.

Sites trust the API authority. The node authority signs only nodes, because etcd and the peer ports accept every
certificate under it.
"""

import ipaddress
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from coframe.protocol.errors import CoframeError

AUTHORITY_LIFETIME = timedelta(days=20 * 365)
CERTIFICATE_LIFETIME = timedelta(days=5 * 365)
MAX_CROSS_CERTIFICATE_COUNT = 8  # Each adds 450 bytes to a handshake. A client that misses more needs new credentials.
VALIDITY_START = datetime(1970, 1, 1, tzinfo=UTC)  # A machine whose clock was reset must still connect.


@dataclass(frozen=True)
class KeyPair:
    """A certificate and its private key, stored together so that one rename replaces both."""

    certificate: x509.Certificate
    private_key: ec.EllipticCurvePrivateKey
    # Of a rotated authority, newest first. Clients that trust an earlier authority verify through them.
    cross_certificates: tuple[x509.Certificate, ...] = ()

    @classmethod
    def read_file(cls, path: Path) -> Self:
        return cls.decode_pem(path.read_bytes(), path)

    @classmethod
    def decode_pem(cls, data: bytes, path: Path) -> Self:
        """``path`` names the origin of ``data`` in an error."""
        try:
            certificate, *cross_certificates = x509.load_pem_x509_certificates(data)
            private_key = serialization.load_pem_private_key(data, None)
        except (ValueError, TypeError) as error:  # TypeError: the key is encrypted.
            raise CoframeError(f"{path}: expected a PEM certificate and an unencrypted key: {error}") from error
        if not isinstance(private_key, ec.EllipticCurvePrivateKey):
            raise CoframeError(f"{path}: the key is a {type(private_key).__name__}, expected an elliptic-curve key")
        return cls(certificate, private_key, tuple(cross_certificates))

    def encode_certificate(self) -> bytes:
        return self.certificate.public_bytes(serialization.Encoding.PEM)

    def encode_pem(self) -> bytes:
        chain = b"".join(item.public_bytes(serialization.Encoding.PEM) for item in self.cross_certificates)
        return (
            self.encode_certificate()
            + chain
            + self.private_key.private_bytes(
                serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
            )
        )


def _build_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _build_host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _start_certificate(
    common_name: str, private_key: ec.EllipticCurvePrivateKey, is_authority: bool, min_expiry_s: int = 0
) -> x509.CertificateBuilder:
    expiry = datetime.now(UTC) + (AUTHORITY_LIFETIME if is_authority else CERTIFICATE_LIFETIME)
    key_usage = x509.KeyUsage(
        digital_signature=not is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(_build_name(common_name))
        .public_key(private_key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(VALIDITY_START)
        .not_valid_after(max(expiry, datetime.fromtimestamp(min_expiry_s, UTC)))
        .add_extension(x509.BasicConstraints(is_authority, 0 if is_authority else None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(private_key.public_key()), critical=False)
    )


def create_authority(common_name: str) -> KeyPair:
    private_key = ec.generate_private_key(ec.SECP256R1())
    builder = _start_certificate(common_name, private_key, is_authority=True).issuer_name(_build_name(common_name))
    return KeyPair(builder.sign(private_key, hashes.SHA256()), private_key)


def create_successor(authority: KeyPair) -> KeyPair:
    """Return a new authority that ``authority`` has cross-certified.

    It keeps the name: RFC 5280 does not count a self-issued certificate against the path length, whose limit is 0.
    """
    name = str(authority.certificate.subject.get_attributes_for_oid(NameOID.COMMON_NAME)[0].value)
    successor = create_authority(name)
    authority_key_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.private_key.public_key())
    builder = (
        _start_certificate(name, successor.private_key, is_authority=True)
        .issuer_name(authority.certificate.subject)
        .add_extension(authority_key_id, critical=False)
    )
    cross_certificates = builder.sign(authority.private_key, hashes.SHA256()), *authority.cross_certificates
    return KeyPair(successor.certificate, successor.private_key, cross_certificates[:MAX_CROSS_CERTIFICATE_COUNT])


def is_current_authority(authority: KeyPair, certificate: str) -> bool:
    """Return whether ``authority`` has the key of ``certificate``, or is that of an interrupted rotation from it."""
    with suppress(IndexError, ValueError, InvalidSignature):
        expected = x509.load_pem_x509_certificate(certificate.encode())
        if expected.public_key() != authority.certificate.public_key():
            authority.cross_certificates[0].verify_directly_issued_by(expected)
        return True
    return False


def backdate_authority(authority: KeyPair) -> KeyPair:
    """Return ``authority`` with a certificate that starts at ``VALIDITY_START``. Both verify the same certificates."""
    old = authority.certificate
    if old.not_valid_before_utc <= VALIDITY_START:
        return authority
    builder = x509.CertificateBuilder(
        old.issuer,
        old.subject,
        authority.private_key.public_key(),
        x509.random_serial_number(),
        VALIDITY_START,
        old.not_valid_after_utc,
        list(old.extensions),
    )
    return KeyPair(builder.sign(authority.private_key, hashes.SHA256()), authority.private_key)


def issue_certificate(
    authority: KeyPair, common_name: str, hosts: Iterable[str], is_client: bool, min_expiry_s: int = 0
) -> KeyPair:
    """Return a new server key pair for ``hosts``. With ``is_client``, it also authenticates as a client."""
    private_key = ec.generate_private_key(ec.SECP256R1())
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, *([ExtendedKeyUsageOID.CLIENT_AUTH] if is_client else [])]
    authority_key_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.private_key.public_key())
    builder = (
        _start_certificate(common_name, private_key, is_authority=False, min_expiry_s=min_expiry_s)
        .issuer_name(authority.certificate.subject)
        .add_extension(x509.SubjectAlternativeName(map(_build_host_name, dict.fromkeys(hosts))), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(authority_key_id, critical=False)
    )
    return KeyPair(builder.sign(authority.private_key, hashes.SHA256()), private_key, authority.cross_certificates)
