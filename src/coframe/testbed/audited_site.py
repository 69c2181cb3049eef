"""A site for in-process federations that commits to its trace and answers the real audit."""

import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from coframe.aggregation.context import RoundContext
from coframe.aggregation.partial_sum import PartialSum
from coframe.audit.commitment import TrainedDelta, train_and_commit
from coframe.audit.prover import Prover
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.challenges import derive_challenge_seed
from coframe.protocol.encoding import Bytes, derive_bytes, hash_bytes, hash_message
from coframe.protocol.rounds import Commitment, Verdict, derive_trace_context
from coframe.simulation.federation import TrainingSite
from coframe.site.contributor import AuditResponder


class PreparedSubmission(NamedTuple):
    """The first arguments of ``RoundContext.evaluate_submission``."""

    commitment: Commitment
    payload: memoryview
    answers: list[Bytes]


@dataclass(frozen=True)
class AuditedSite(TrainingSite):
    """A forger supplies its own ``commit``, ``create_prover`` or ``tamper``, which edits the payload before signing."""

    commit: Callable[..., TrainedDelta] = train_and_commit
    create_prover: Callable[[Path], AuditResponder] = Prover
    tamper: Callable[[memoryview], None] | None = None

    def prepare_submission(self, context: RoundContext, seed: bytes) -> PreparedSubmission:
        config, record = context.config, context.record
        participant = f"site-{seed[:8].hex()}"
        start_weights, transitions = self.prepare_training(context, seed)
        with tempfile.TemporaryDirectory(prefix="coframe-trace-") as temporary_directory:
            directory = Path(temporary_directory)
            trained = self.commit(
                config.model,
                config.recipe,
                config.audit,
                start_weights,
                transitions,
                derive_bytes("simulated site secret", seed),
                derive_trace_context(record, participant),
                directory,
                self.thread_count,
            )
            payload = context.rules.build_payload(
                config, context.assets, self.get_frame(context), start_weights, trained.delta
            )
            if self.tamper is not None:
                self.tamper(payload)
            commitment = Commitment(
                round_number=record.round_number,
                round_record_hash=hash_message(record),
                parent_revision=record.parent_revision,
                participant=participant,
                payload_hash=hash_bytes(payload),
                payload_size=len(payload),
                trace_root=trained.trace_root,
            )
            prover = self.create_prover(directory)
            answers: list[Bytes] = []
            blobs: list[BlobRef] = []
            for exchange_index in range(EXCHANGE_COUNT):
                challenge_seed = derive_challenge_seed(config.version, context.secret, commitment, blobs)
                answers.append(prover.answer(exchange_index, challenge_seed))
                blobs.append(describe_blob(BlobKind.SUBMISSION, record.round_number, answers[-1]))
        return PreparedSubmission(commitment, payload, answers)

    def submit_delta(self, context: RoundContext, partial_sum: PartialSum, seed: bytes) -> Verdict:
        return context.evaluate_submission(*self.prepare_submission(context, seed), partial_sum)
