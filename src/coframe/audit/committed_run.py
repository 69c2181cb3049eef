"""What a responder starts from."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property

from coframe.audit.delta_claim import DeltaPath
from coframe.audit.hashing import Words
from coframe.model.formats import Int32Array
from coframe.model.layout import split_layers
from coframe.model.rounding import Codes
from coframe.model.trainer import Trainer
from coframe.protocol.audit_policy import CheckCounts
from coframe.protocol.model_config import ModelConfig, Recipe

TrainerFactory = Callable[[ModelConfig, Recipe, Int32Array, int], Trainer]  # The last argument is the thread count.

# Up to this size, a prover trains again for each answer instead of storing 100 to 1,000 times the model's bytes.
MAX_REPLAYED_PARAMETER_COUNT = 1 << 18


@dataclass(frozen=True)
class CommittedRun:
    """Everything but the trace that a prover needs."""

    model: ModelConfig
    recipe: Recipe
    policy: CheckCounts
    secret: bytes
    context: bytes
    start_weights: Int32Array
    step_roots: Words
    delta: Codes  # As submitted.

    @cached_property
    def start_layers(self) -> list[Int32Array]:
        return split_layers(self.model, self.start_weights)

    @cached_property
    def path(self) -> DeltaPath:
        return DeltaPath(self.model, self.recipe, self.start_layers, self.delta)
