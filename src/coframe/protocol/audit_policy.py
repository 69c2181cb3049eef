"""The public parameters of the audit."""

from typing import Annotated

import msgspec

from coframe.protocol.encoding import Message

EXCHANGE_COUNT = 3

CheckCount = Annotated[int, msgspec.Meta(ge=1, le=1 << 16)]


class AuditPolicy(Message, frozen=True):
    """How many checks one audit makes. The counts do not depend on the number of local steps."""

    # Matmuls are checked in uniformly drawn steps, and in steps whose gradient histories are outliers.
    uniform_step_count: CheckCount = 34
    weighted_step_count: CheckCount = 4
    output_checks_per_step: CheckCount = 2  # For each matmul.
    input_checks_per_step: CheckCount = 2  # For each matmul, multiplied by its ratio of inputs to outputs.

    history_blocks_per_layer: CheckCount = 2  # A block is 4 x 4 weights.
    gradient_check_count: CheckCount = 208  # Each checks one block in one step.
    strip_ties_per_matmul: CheckCount = 28  # Each compares one strip with the replayed histories.
    moment_check_count: CheckCount = 104

    # For each group of tensors. A check proves every elementwise operation on one unit's whole columns.
    uniform_circuit_count: CheckCount = 76
    weighted_circuit_count: CheckCount = 8


VERSION_1_AUDIT_POLICY = AuditPolicy()
