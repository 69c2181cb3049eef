"""The newest trust chain that a member has verified."""

from collections.abc import Callable
from contextlib import suppress
from functools import cache
from pathlib import Path

import structlog
from cryptography import x509
from msgspec.structs import replace

from coframe.protocol.errors import RefusalError
from coframe.protocol.members import PoolIdentity
from coframe.protocol.trust import TrustChain, TrustRoot, UnconfirmedRootError
from coframe.storage.files import lock_file
from coframe.storage.record_file import CorruptFileError, read_record, write_record

TRUST_FILE_NAME = "trust.json"
TRUST_LOCK_FILE_NAME = ".coframe-trust.lock"
LOCK_TIMEOUT_S = 0.1  # The caller may be an event loop with an audit in progress, and the holder may be stopped.

logger = structlog.get_logger()


@cache
def _has_same_subject(certificate: str, other_certificate: str) -> bool:
    with suppress(ValueError):
        first, second = (x509.load_pem_x509_certificate(item.encode()) for item in (certificate, other_certificate))
        return first.subject == second.subject
    return False


class TrustStore:
    """All clients with the same ``Credentials`` share one. Without ``directory``, it keeps the chain only in memory."""

    def __init__(
        self, identity: PoolIdentity, directory: Path | None, read_fingerprint: Callable[[], str | None]
    ) -> None:
        """``read_fingerprint`` returns the root that the member's operator has confirmed since."""
        self.directory, self._read_fingerprint = directory, read_fingerprint
        self.trust_root = TrustRoot(
            identity.pool_id, identity.root_fingerprint or None, min_key_set_number=identity.key_set_number or 0
        )
        self._load_chain()

    def _load_chain(self) -> None:
        if self.directory is not None:
            try:
                chain = read_record(self.directory / TRUST_FILE_NAME, TrustChain)
                self.trust_root = self.trust_root.adopt_chain(chain)
            except FileNotFoundError:
                pass
            except (CorruptFileError, RefusalError, UnconfirmedRootError) as error:
                logger.warning("ignoring the stored trust chain, which the pool will send again", cause=str(error))

    def adopt_chain(self, chain: TrustChain | None) -> None:
        """Verify and store ``chain``, unless it is not newer. Raises as ``TrustRoot.adopt_chain``."""
        previous = self.trust_root
        try:
            self.trust_root = previous.adopt_chain(chain)
        except UnconfirmedRootError:
            if (fingerprint := self._read_fingerprint()) is None:
                raise
            self.trust_root = TrustRoot(previous.pool_id, fingerprint).adopt_chain(chain)
        if self.trust_root is not previous and self.directory is not None:
            with suppress(OSError):  # With read-only credentials, a full disk or a held lock, each process fetches it.
                self.save_chain(self.directory)

    def save_chain(self, directory: Path) -> None:
        with lock_file(directory / TRUST_LOCK_FILE_NAME, LOCK_TIMEOUT_S):
            self._load_chain()  # Another process may have stored a newer one.
            if self.trust_root.chain is not None:
                write_record(directory / TRUST_FILE_NAME, self.trust_root.chain)

    def get_ca_certificate(self, configured: str | None) -> str | None:
        """Return the pool's newest API authority in place of an earlier one. An operator's own authority stays."""
        chain = self.trust_root.chain
        newest = chain.key_set.message.api_authority if chain else None
        return newest if configured and newest and _has_same_subject(configured, newest) else configured

    def update_identity(self, identity: PoolIdentity) -> PoolIdentity:
        """Return ``identity`` with the newest root, key set and API authority, for a client that has no chain yet."""
        if (chain := self.trust_root.chain) is None:
            return identity
        return replace(
            identity,
            ca_certificate=self.get_ca_certificate(identity.ca_certificate),
            root_fingerprint=chain.list_fingerprints()[-1],
            key_set_number=chain.key_set.message.number,
        )
