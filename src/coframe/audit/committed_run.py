"""What a responder starts from."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property

from coframe.audit.hashing import Words
from coframe.model.formats import Int32Array
from coframe.model.layout import split_layers
from coframe.model.trainer import Trainer
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.model_config import ModelConfig, Recipe

TrainerFactory = Callable[[ModelConfig, Recipe, Int32Array, int], Trainer]  # The last argument is the thread count.

# Up to this size, a prover trains again for each answer instead of storing 100 to 1,000 times the model's bytes.
MAX_REPLAYED_PARAMETER_COUNT = 1 << 18


@dataclass(frozen=True)
class CommittedRun:
    """Everything but the trace that a prover needs."""

    model: ModelConfig
    recipe: Recipe
    policy: AuditPolicy
    secret: bytes
    context: bytes
    start_weights: Int32Array
    step_roots: Words

    @cached_property
    def start_layers(self) -> list[Int32Array]:
        return split_layers(self.model, self.start_weights)


class ExchangeCache(ABC):
    """A responder, which keeps its work from one exchange to the next.

    It has no disclosure guard: a site uses it only through `Prover`.
    """

    def __init__(self) -> None:
        self._seeds: list[bytes] = []

    @abstractmethod
    def compute_answer(self, seeds: Sequence[bytes]) -> bytes:
        """Return the answer to the last of `seeds`, which lists the seeds of all exchanges so far."""

    @abstractmethod
    def prepare_claims(self, seed: bytes) -> None: ...

    @abstractmethod
    def prepare_openings(self, seed: bytes) -> None: ...

    def prepare_exchanges(self, seeds: Sequence[bytes]) -> None:
        """Read the trace for each of the first two `seeds` that is new."""
        for index, (seed, prepare) in enumerate(zip(seeds, (self.prepare_claims, self.prepare_openings), strict=False)):
            if self._seeds[index : index + 1] != [seed]:
                del self._seeds[index:]
                prepare(seed)
                self._seeds.append(seed)
