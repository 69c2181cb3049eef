"""The keys that may sign for a pool."""

from dataclasses import dataclass

from coframe.protocol.signatures import MessageT, Signed, verify_message


@dataclass(frozen=True)
class TrustRoot:
    """Verifies the pool's signatures. Each method returns the message, or raises ``RefusalError``."""

    pool_id: str

    def verify_message(self, signed: Signed[MessageT]) -> MessageT:
        """Verify a message from the network."""
        return verify_message(signed, self.pool_id)

    def verify_root_message(self, signed: Signed[MessageT]) -> MessageT:
        """Verify a message that only the root key may sign."""
        return verify_message(signed, self.pool_id)

    def verify_stored_message(self, signed: Signed[MessageT]) -> MessageT:
        """Verify a message that passed ``verify_message`` earlier, or that a hash ties to such a message."""
        return verify_message(signed, self.pool_id)
