"""Pool definitions, gate settings and contributors for tests with real nodes."""

import dataclasses

import numpy as np
from msgspec.structs import replace

from coframe.aggregation.definition import PoolDefinition
from coframe.protocol.audit_policy import Version2AuditPolicy
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.gate_config import FULL_WEIGHT, GateConfig, IncreaseGate, ReviewPolicy
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import PoolConfig, RoundPolicy
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.site.contributor import Contribution, Contributor, TrainingJob

MODEL = MODEL_PRESETS["small"]
OPEN_GATES = [
    "--set=gates.residual_limit=inf",
    "--set=gates.regression_limit=inf",
    "--set=gates.no_gain_weight=1",
    "--set=gates.max_penalty=0",
] + [
    f"--set=gates.{name}_limit=inf"
    for gate in ("one_step", "five_step", "growth")
    for name in (gate, f"{gate}_full_weight")
]


def remove_gate_limits(gates: GateConfig) -> GateConfig:
    """Return gates of the newest format version that accept the poor deltas of very few steps."""
    review = ReviewPolicy(max_penalty=0, no_gain_weight=FULL_WEIGHT)
    return GateConfig(review=review, momentum=gates.momentum, contraction=IncreaseGate(), coalitions=gates.coalitions)


class WrongRootContributor(Contributor):
    def build_contribution(self, job: TrainingJob) -> Contribution:
        return Contribution(super().build_contribution(job).payload, "11" * 32)


def create_definition(local_steps: int, quorum: int) -> PoolDefinition:
    return create_pool_definition(
        MODEL,
        Recipe(local_steps),
        RoundPolicy(quorum, interval_ms=0, deadline_ms=300_000, extension_ms=0),
        seed=1,
        cache_directory=get_cache_directory(),
        require_improvement=False,
    )


def create_short_definition(quorum: int, format_version: int = FORMAT_VERSION) -> PoolDefinition:
    """Return the genesis of the default recipe, with 4 local steps and no gate limits."""
    rounds = RoundPolicy(quorum, interval_ms=0, deadline_ms=300_000, extension_ms=0)
    definition = create_pool_definition(
        MODEL, Recipe(), rounds, 1, cache_directory=get_cache_directory(), format_version=format_version
    )
    recipe = replace(definition.config.recipe, local_steps=4)
    config = replace(definition.config, recipe=recipe, gates=remove_gate_limits(definition.config.gates))
    return dataclasses.replace(definition, config=config)


def build_untrained_definition() -> PoolDefinition:
    assets = describe_blob(BlobKind.RECORD, 0, b"assets")
    config = PoolConfig(MODEL, Recipe(), Version2AuditPolicy(), GateConfig(), RoundPolicy(1), assets, 2)
    return PoolDefinition(config, b"assets", np.zeros(16, np.int32))
