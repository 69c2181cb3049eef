"""The validity of a node's certificates."""

from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509

from coframe.node.node_directory import NodeDirectory

EXPIRY_WARNING_PERIOD = timedelta(days=30)
RENEWAL_ADVICE = "run `coframe pool rotate-certificates`, and copy each node's keys/ to it"
NOT_YET_VALID = "is not yet valid"  # Also in OpenSSL's message.


def append_advice(problem: str) -> str:
    if NOT_YET_VALID in problem:
        return f"{problem}; set this machine's clock, which shows {datetime.now(UTC):%F %R} UTC"
    return f"{problem}; {RENEWAL_ADVICE}"


def describe_invalid_certificate(paths: Iterable[Path], period: timedelta = timedelta()) -> str | None:
    """Name a certificate in ``paths`` that is invalid now, or else one that expires within ``period``."""
    now, expiries = datetime.now(UTC), []
    for path in paths:
        try:
            certificates = x509.load_pem_x509_certificates(path.read_bytes())
        except (OSError, ValueError) as error:
            return f"cannot read a certificate from {path}: {error}"
        # During a rotation, the file of trusted authorities has the old and the new one.
        is_authority = certificates[0].subject == certificates[0].issuer
        certificate = max(certificates, key=lambda item: item.not_valid_after_utc) if is_authority else certificates[0]
        if certificate.not_valid_before_utc > now:
            return f"the certificate in {path} {NOT_YET_VALID} until {certificate.not_valid_before_utc:%F %R} UTC"
        expiries.append((certificate.not_valid_after_utc, path))
    expiry, path = min(expiries)
    if expiry > now + period:
        return None
    return f"the certificate in {path} {'expires' if expiry > now else 'expired'} on {expiry:%F %R} UTC"


def describe_certificate_warning(directory: NodeDirectory) -> str | None:
    """Return what the operator must do about the node's certificates within ``EXPIRY_WARNING_PERIOD``, if anything."""
    paths = (directory.api_key_pair_path, directory.node_key_pair_path, directory.node_ca_path)
    problem = describe_invalid_certificate(paths, EXPIRY_WARNING_PERIOD)
    return problem and append_advice(problem)
