"""The public parameters of the audit."""

from typing import Annotated, ClassVar

import msgspec
from msgspec import UNSET, UnsetType

from coframe.protocol.encoding import Message

EXCHANGE_COUNT = 3

CheckCount = Annotated[int, msgspec.Meta(ge=1, le=1 << 16)]


INPUT_CHECK_PERCENT = 140  # Input columns for each draw, relative to a matmul's inputs / outputs.
MAX_NARROW_INPUT_COUNT = 256
LARGE_LAYER_WEIGHT_COUNT = 1 << 23  # The square layers of the `full` preset have slightly more.


def _scale_input_checks(percent: int, input_count: int, output_count: int) -> int:
    return max(1, (percent * input_count // output_count + 50) // 100)


def count_narrow_input_checks(input_count: int, output_count: int) -> int:
    """The count of format version 3. A wide matmul would need dozens of checks, which forged units evade anyway."""
    is_narrow = input_count <= MAX_NARROW_INPUT_COUNT
    return _scale_input_checks(INPUT_CHECK_PERCENT, input_count, output_count) if is_narrow else 1


class Version1AuditPolicy(Message, frozen=True):
    uniform_step_count: CheckCount = 34
    weighted_step_count: CheckCount = 4
    output_checks_per_step: CheckCount = 2
    input_checks_per_step: CheckCount = 2
    history_blocks_per_layer: CheckCount = 2
    gradient_check_count: CheckCount = 208
    strip_ties_per_matmul: CheckCount = 28
    moment_check_count: CheckCount = 104
    uniform_circuit_count: CheckCount = 76
    weighted_circuit_count: CheckCount = 8


class CheckCounts(Message, frozen=True, kw_only=True):
    """How many checks one audit makes, since format version 2. The counts do not depend on the number of steps."""

    version: ClassVar[int]

    # Each draw of a step checks one unit of every tensor. The third seed opens half of the draws.
    step_draw_count: CheckCount = 54
    outlier_draw_count: CheckCount = 10  # Further draws, only of steps whose gradient histories are outliers.
    strip_tie_count: CheckCount = 26  # For each matmul. Each compares one strip with the replayed histories.

    # Weights whose gradient histories are sent. Each gets one gradient check.
    scattered_cell_count: CheckCount = 208  # Divided among the layers by size.
    min_cells_per_layer: CheckCount = 16
    min_gradient_checks_per_layer: CheckCount = 28
    block_check_count: CheckCount = 40  # Each checks one layer's block of 4 x 4 weights in one step.
    outlier_check_count: CheckCount = 12  # Further gradient checks, only of history entries that are outliers.

    def count_input_checks(self, input_count: int, output_count: int) -> int:
        """Return the number of input columns of a matmul that each draw checks."""
        return count_narrow_input_checks(input_count, output_count)

    def get_min_cell_count(self, weight_count: int) -> int:
        """Return the fewest single cells, with the bias, of a layer of `weight_count` weights."""
        return self.min_cells_per_layer


class Version2AuditPolicy(CheckCounts, frozen=True, kw_only=True):
    version: ClassVar[int] = 2

    input_check_percent: CheckCount = INPUT_CHECK_PERCENT

    def count_input_checks(self, input_count: int, output_count: int) -> int:
        return _scale_input_checks(self.input_check_percent, input_count, output_count)


class AuditPolicy(CheckCounts, frozen=True, kw_only=True):
    version: ClassVar[int] = 3

    min_cells_per_large_layer: CheckCount | UnsetType = UNSET  # From format version 5 on.

    def get_min_cell_count(self, weight_count: int) -> int:
        is_large = weight_count >= LARGE_LAYER_WEIGHT_COUNT
        return max(self.min_cells_per_layer, is_large * (self.min_cells_per_large_layer or 0))


AUDIT_POLICY_TYPES: dict[int, type[Message]] = {
    1: Version1AuditPolicy,
    2: Version2AuditPolicy,
    3: AuditPolicy,
    4: AuditPolicy,
    5: AuditPolicy,
    6: AuditPolicy,
}
"""By format version. Versions 4 to 6 have the policy of version 3."""
# For tests of the protocol around the audit. `convert_audit_policy` accepts it from version 2 on.
MINIMAL_AUDIT_POLICY = dict.fromkeys(CheckCounts.__struct_fields__, 2)


def convert_audit_policy(policy: object, version: int) -> Message:
    """Return ``policy``, a decoded table or a message, in the type of ``version``. Raises ``ValueError``."""
    policy_type = AUDIT_POLICY_TYPES[version]
    if type(policy) is policy_type:
        return policy
    try:
        return msgspec.convert(policy, policy_type)
    except msgspec.ValidationError as error:
        raise ValueError(f"the audit policy is not one of format version {version}: {error}") from error


def upgrade_audit_policy(policy: CheckCounts) -> AuditPolicy:
    """Return the current policy with the counts of `policy`."""
    if isinstance(policy, AuditPolicy):
        return policy
    return AuditPolicy(**{name: getattr(policy, name) for name in CheckCounts.__struct_fields__})
