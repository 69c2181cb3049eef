"""The input specification: what a pool's stem expects of a site's logs. docs/formats/stem.md specifies it."""

from typing import Annotated

import msgspec


class InputColumn(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One value of the action or the state vector, with its statistics in the pool's public logs."""

    name: str
    minimum: float
    maximum: float
    mean: float
    standard_deviation: float


class InputSpecification(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`cameras`, `actions` and `states` are in the order of the stem's inputs."""

    cameras: tuple[str, ...]
    actions: tuple[InputColumn, ...]
    states: tuple[InputColumn, ...] = ()
    state_keys: tuple[str, ...] = ()  # The keys or topics that hold `states` in the public logs.
    step_duration_s: Annotated[float, msgspec.Meta(gt=0)] | None = None  # None if the public logs have no frame rate.
