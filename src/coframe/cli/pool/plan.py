"""The configuration file of ``pool init``, and the pool definition that follows from it."""

from dataclasses import replace as replace_dataclass
from pathlib import Path
from typing import Annotated, Any, Literal, cast

import msgspec
import numpy as np
from msgspec.structs import replace

from coframe.aggregation.definition import PoolDefinition
from coframe.audit.coverage import check_audit_coverage
from coframe.datasets import LogOptions, open_logs, read_public_data, read_validation_episodes
from coframe.datasets.public import read_public_episodes
from coframe.formats import get_round_format
from coframe.formats.schedule import SiteResources, check_schedule, derive_round_policy
from coframe.model.data import Episodes
from coframe.model.frame_encoder import EncoderError, FrameEncoder
from coframe.model.imported_model import ImportedModel
from coframe.model.widening import check_widening
from coframe.node.settings import NodeOptions
from coframe.protocol.config_files import ConfigError, convert_config, read_toml
from coframe.protocol.encoding import (
    FORMAT_VERSION,
    OLDEST_TRAINABLE_VERSION,
    Count,
    Message,
    PositiveCount,
    RoundVersion,
)
from coframe.protocol.model_config import MODEL_PRESETS, Architecture, ModelConfig, Recipe
from coframe.protocol.nodes import NODE_COUNTS
from coframe.protocol.pool_config import DeltaAccess, PoolConfig
from coframe.protocol.pool_file import apply_changes
from coframe.protocol.releases import RELEASE
from coframe.simulation.calibration import StageCallback
from coframe.simulation.genesis import create_open_config, create_pool_definition
from coframe.simulation.public_data import PublicData
from coframe.simulation.warehouse import create_stem

_PATH_KEYS = ("public_logs", "validation_logs", "encoder")
SOURCE = "the pool's configuration"


class PoolPlan(Message, frozen=True):
    node_count: PositiveCount | None = None
    hosts: tuple[str, ...] = ()
    regions: tuple[str, ...] = ()  # One for each node. By default, each node is its own region.
    tls: bool = True
    preset: Literal["small", "full", "large"] = "small"
    model: ModelConfig | None = None  # Instead of the preset.
    from_model: Path | None = None  # An export with the stem and the first weights. A wider model widens them.
    public_logs: Path | None = None
    validation_logs: Path | None = None  # Withheld from the sites. By default, a part of ``public_logs``.
    encoder: Path | None = None  # An ONNX model that replaces the pixel stem.
    logs: LogOptions = msgspec.field(default_factory=LogOptions)  # How to read both kinds of logs.
    site_count: PositiveCount | None = None
    # Of the slowest site that the schedule must serve.
    site_core_count: PositiveCount = SiteResources().core_count
    site_mbit_s: Annotated[float, msgspec.Meta(ge=0.01)] = SiteResources().mbit_s
    seed: Count = 1
    format_version: int = FORMAT_VERSION  # `pool configure` prints it.
    delta_access: DeltaAccess = "restricted"
    node: NodeOptions = msgspec.field(default_factory=NodeOptions)
    # The tables of ``pool configure``, which ``apply_changes`` validates.
    rounds: dict[str, Any] = msgspec.field(default_factory=dict)
    recipe: dict[str, Any] = msgspec.field(default_factory=dict)
    gates: dict[str, Any] = msgspec.field(default_factory=dict)
    audit: dict[str, Any] = msgspec.field(default_factory=dict)

    def __post_init__(self) -> None:
        if self.public_logs is None and self.logs != LogOptions():
            raise ValueError("log options are set, but public_logs is not")
        for key in _PATH_KEYS:
            if self.public_logs is None and getattr(self, key) is not None:
                raise ValueError(f"{key} is set, but public_logs is not")
        if self.from_model is not None and self.encoder is not None:
            raise ValueError("encoder is set, but the stem is that of from_model")
        if self.hosts and self.get_node_count() != len(self.hosts):
            raise ValueError(f"node_count is {self.node_count}, but there are {len(self.hosts)} hosts")
        if self.get_node_count() not in NODE_COUNTS:
            raise ValueError(f"the pool has {self.get_node_count()} nodes, expected one of {NODE_COUNTS}")

    def get_node_count(self) -> int:
        return self.node_count or len(self.hosts) or len(self.regions) or 1

    def apply_tables(self, config: PoolConfig) -> PoolConfig:
        tables = {"rounds": self.rounds, "recipe": self.recipe, "gates": self.gates, "audit": self.audit}
        return apply_changes(replace(config, delta_access=self.delta_access), tables, SOURCE)


def load_plan(path: Path | None, overrides: dict[str, Any]) -> PoolPlan:
    """Merge the file with the values of ``overrides`` that are not None. A path in the file is relative to the file."""
    table = read_toml(path) if path else {}
    for key, value in overrides.items():
        if not isinstance(value, dict):
            table |= {} if value is None else {key: value}
        elif isinstance(table.setdefault(key, {}), dict):
            table[key] |= {name: item for name, item in value.items() if item is not None}
    plan = convert_config(table, PoolPlan, str(path or SOURCE))
    paths = {key: path.parent / value for key in (*_PATH_KEYS, "from_model") if path and (value := getattr(plan, key))}
    return replace(plan, **paths)


def _load_encoder(path: Path, config: PoolConfig) -> FrameEncoder:
    if not get_round_format(config.version).allows_encoder:
        raise ConfigError(f"encoder is set, but format version {config.version} has only the pixel stem")
    try:
        return FrameEncoder.from_file(path)
    except EncoderError as error:
        raise EncoderError(f"{path}: {error}") from error


def _read_logs(
    plan: PoolPlan, public_logs: Path, config: PoolConfig, imported: ImportedModel | None, progress: StageCallback
) -> tuple[ModelConfig, PublicData, Episodes | None]:
    encoder, validation_logs = _load_encoder(plan.encoder, config) if plan.encoder else None, None
    if plan.validation_logs is not None:  # `episodes` names episodes of the public logs.
        validation_logs = open_logs(plan.validation_logs, replace(plan.logs, episodes=()))
    logs = open_logs(public_logs, plan.logs)
    if imported is None:
        model, stem, episodes = read_public_data(logs, config.model, progress, encoder)
    else:
        model, stem, episodes = config.model, imported.stem, read_public_episodes(logs, imported.stem)
    withheld = read_validation_episodes(validation_logs, stem) if validation_logs else None
    return model, PublicData(stem, episodes), withheld


def _choose_imported_model(plan: PoolPlan, imported: ImportedModel) -> ModelConfig:
    """Return the model of the export, or a wider one that the plan names. The latter also chooses the loss terms."""
    if plan.public_logs is None:
        expected = create_stem(imported.model).to_tensors()
        if not all(np.array_equal(array, expected.get(name, ())) for name, array in imported.stem.to_tensors().items()):
            raise ConfigError(f"{plan.from_model} has a stem for real logs, so the pool needs public_logs")
    if plan.model is None and plan.preset == PoolPlan().preset:
        return imported.model
    model = plan.model or MODEL_PRESETS[plan.preset]
    action_feature_width = max(model.action_feature_width, imported.model.action_feature_width)
    model = replace(model, action_feature_width=action_feature_width, architecture=model.architecture or Architecture())
    check_widening(imported.get_model_with_loss(model), model)
    return model


def build_definition(plan: PoolPlan, progress: StageCallback) -> PoolDefinition:
    if not OLDEST_TRAINABLE_VERSION <= plan.format_version <= FORMAT_VERSION:
        raise ConfigError(
            f"format_version is {plan.format_version}, but release {RELEASE} creates only pools of version "
            f"{OLDEST_TRAINABLE_VERSION} or {FORMAT_VERSION}; delete that line"
        )
    imported = ImportedModel.load(plan.from_model) if plan.from_model else None
    model = plan.model or MODEL_PRESETS[plan.preset] if imported is None else _choose_imported_model(plan, imported)
    loss_terms = model.get_architecture().loss_terms
    if "motion" in loss_terms and "whitening" not in loss_terms:
        raise ConfigError(
            f"loss_terms is {list(loss_terms)}, but 'motion' needs 'whitening': without it the loss has no minimum, "
            "and the latent grows until no audit can pass"
        )
    # Validates every table before the slow part starts.
    config, site = create_open_config(model, Recipe()), SiteResources(plan.site_core_count, plan.site_mbit_s)
    recipe = Recipe(plan.apply_tables(config).recipe.local_steps)  # The audit's default counts depend on the steps.
    config = create_open_config(model, recipe)
    rounds = plan.apply_tables(replace(config, rounds=derive_round_policy(plan.apply_tables(config), site))).rounds
    config = create_open_config(model, recipe, site_count=plan.site_count or rounds.quorum)
    requested = plan.apply_tables(replace(config, rounds=rounds))
    check_audit_coverage(requested)
    check_schedule(requested, site)
    public = withheld = None
    if plan.public_logs is not None:
        model, public, withheld = _read_logs(plan, plan.public_logs, requested, imported, progress)
    definition = create_pool_definition(
        model,
        requested.recipe,
        requested.rounds,
        plan.seed,
        public,
        progress,
        withheld=withheld,
        imported=imported,
        format_version=cast(RoundVersion, plan.format_version),
    )
    return replace_dataclass(definition, config=plan.apply_tables(definition.config))
