"""Runs the audit's verifier on one submission of a round."""

from collections.abc import Sequence
from typing import NamedTuple

from coframe.aggregation.networks import Layers
from coframe.aggregation.payload import Payload
from coframe.audit.scheme import AuditScheme
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.challenges import RoundSecret, derive_challenge_seed, get_trailer_size, verify_proof_trailer
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import IntegrityError, Reason, RefusalError
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Commitment, RoundRecord


class DeltaAudit(NamedTuple):
    scheme: AuditScheme
    config: PoolConfig
    secret: RoundSecret
    commitment: Commitment
    trace_context: bytes
    record: RoundRecord | None = None

    def verify_answers(self, start_layers: Layers, payload: Payload, answers: Sequence[Bytes]) -> None:
        """Raises ``RefusalError`` if the audit fails."""
        config, commitment = self.config, self.commitment
        blobs = [describe_blob(BlobKind.SUBMISSION, commitment.round_number, answer) for answer in answers[:-1]]
        if self.record is not None and (size := get_trailer_size(self.record)):
            last = memoryview(answers[-1]).cast("B")
            try:
                seeds = verify_proof_trailer(self.record, commitment, blobs, bytes(last[-size:]))
            except IntegrityError as error:
                raise RefusalError(Reason.AUDIT_FAILED, f"the last answer's proofs of the seeds: {error}") from error
            answers = [*answers[:-1], last[:-size]]
        else:
            seeds = [
                derive_challenge_seed(config.version, self.secret, commitment, blobs[:index])
                for index in range(len(answers))
            ]
        self.scheme.verify_transcript(
            config.model,
            config.recipe,
            config.audit,
            start_layers,
            payload.delta,
            commitment.trace_root,
            self.trace_context,
            seeds,
            answers,
        )
