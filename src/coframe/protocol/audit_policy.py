"""The public parameters of the audit."""

from typing import Annotated, NamedTuple

import msgspec
from msgspec import UNSET, UnsetType

from coframe.protocol.encoding import Message

EXCHANGE_COUNT = 3

CheckCount = Annotated[int, msgspec.Meta(ge=1, le=1 << 16)]


class Version1Counts(NamedTuple):
    """The policy of a pool in format version 1."""

    uniform_step_count: int = 34
    weighted_step_count: int = 4
    output_checks_per_step: int = 2
    input_checks_per_step: int = 2
    history_blocks_per_layer: int = 2
    gradient_check_count: int = 208
    strip_ties_per_matmul: int = 28
    moment_check_count: int = 104
    uniform_circuit_count: int = 76
    weighted_circuit_count: int = 8


class AuditPolicy(Message, frozen=True, kw_only=True):
    """How many checks one audit makes. The counts do not depend on the number of local steps."""

    # Each draw of a step checks one unit of every tensor. The third seed opens half of the draws.
    step_draw_count: CheckCount = 54
    outlier_draw_count: CheckCount = 10  # Further draws, only of steps whose gradient histories are outliers.
    input_check_percent: CheckCount = 140  # Input columns for each draw, relative to a matmul's inputs / outputs.
    strip_tie_count: CheckCount = 26  # For each matmul. Each compares one strip with the replayed histories.

    # Weights whose gradient histories are sent. Each gets one gradient check.
    scattered_cell_count: CheckCount = 208  # Divided among the layers by size.
    min_cells_per_layer: CheckCount = 16
    min_gradient_checks_per_layer: CheckCount = 28
    block_check_count: CheckCount = 40  # Each checks one layer's block of 4 x 4 weights in one step.
    outlier_check_count: CheckCount = 12  # Further gradient checks, only of history entries that are outliers.

    # A policy of format version 1 has all of these fields, and none of those above.
    uniform_step_count: CheckCount | UnsetType = UNSET
    weighted_step_count: CheckCount | UnsetType = UNSET
    output_checks_per_step: CheckCount | UnsetType = UNSET
    input_checks_per_step: CheckCount | UnsetType = UNSET
    history_blocks_per_layer: CheckCount | UnsetType = UNSET
    gradient_check_count: CheckCount | UnsetType = UNSET
    strip_ties_per_matmul: CheckCount | UnsetType = UNSET
    moment_check_count: CheckCount | UnsetType = UNSET
    uniform_circuit_count: CheckCount | UnsetType = UNSET
    weighted_circuit_count: CheckCount | UnsetType = UNSET

    def __post_init__(self) -> None:
        names = [name for name in Version1Counts._fields if getattr(self, name) is not UNSET]
        if 0 < len(names) < len(Version1Counts._fields):
            raise ValueError(f"{names[0]} belongs to format version 1, expected only {', '.join(_VERSION_2_FIELDS)}")
        for name in _VERSION_2_FIELDS if names else ():
            msgspec.structs.force_setattr(self, name, UNSET)  # A version 1 policy must encode to its original bytes.

    @property
    def version_1_counts(self) -> Version1Counts | None:
        """None in format version 2."""
        if self.uniform_step_count is UNSET:
            return None
        return Version1Counts(*(getattr(self, name) for name in Version1Counts._fields))


_VERSION_2_FIELDS = [name for name in AuditPolicy.__struct_fields__ if name not in Version1Counts._fields]
VERSION_1_AUDIT_POLICY = AuditPolicy(**Version1Counts()._asdict())
MINIMAL_AUDIT_POLICY = AuditPolicy(**dict.fromkeys(_VERSION_2_FIELDS, 2))  # For tests of the protocol around the audit.
