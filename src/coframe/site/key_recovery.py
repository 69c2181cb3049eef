"""Keeps the pool's certificate for a member's key, and presents it to a pool that a restore has set back."""

import asyncio
from pathlib import Path

from coframe.client.transport import PoolClient
from coframe.protocol.encoding import encode_message
from coframe.protocol.errors import IntegrityError, Reason, RefusalError
from coframe.protocol.members import KeyCertificate, Member
from coframe.protocol.signatures import Signed
from coframe.protocol.tolerant_decoding import decode_tolerantly
from coframe.storage.files import PRIVATE_FILE_MODE, read_message_file, write_file_atomically

CERTIFICATE_FILE_NAME = ".coframe-key-certificate.json"


def _load_certificate(pool: PoolClient, directory: Path) -> Signed[KeyCertificate] | None:
    """Return None unless ``directory`` has a certificate for the key of ``pool``."""
    try:
        certificate = read_message_file(directory / CERTIFICATE_FILE_NAME, Signed[KeyCertificate], decode_tolerantly)
    except (FileNotFoundError, IntegrityError):
        return None
    return certificate if certificate.message.public_key == pool.credentials.key.public_key else None


async def save_certificate(pool: PoolClient, directory: Path) -> None:
    """Download the certificate for the key of ``pool``, unless ``directory`` has it."""
    if _load_certificate(pool, directory) is None:
        data = encode_message(await pool.request("GET", "/v1/member/certificate", Signed[KeyCertificate]))
        await asyncio.to_thread(write_file_atomically, directory / CERTIFICATE_FILE_NAME, data, PRIVATE_FILE_MODE)


async def recover_key(pool: PoolClient, directory: Path) -> bool:
    """Present the saved certificate. Return whether the pool now accepts the key."""
    if (certificate := _load_certificate(pool, directory)) is None:
        return False
    try:
        return not (await pool.request("POST", "/v1/recover-key", Member, certificate)).is_revoked
    except RefusalError as error:
        if error.reason != Reason.UNAUTHENTICATED:
            raise
        return False
