"""Measures how near a training run comes to the ranges outside which an audit refuses even a correct trace."""

import numpy as np

from coframe.audit.gate_builder import ACCUMULATOR_BITS
from coframe.model.formats import WEIGHT_BITS
from coframe.model.step_table import build_step_table
from coframe.model.trainer import Trainer
from coframe.protocol.errors import CoframeError
from coframe.protocol.model_config import ModelConfig

ACCUMULATOR_LIMIT = (1 << ACCUMULATOR_BITS - 1) - (1 << WEIGHT_BITS) - 1  # See `count_accumulator_bits`.
PRODUCT_LIMIT = (1 << 30) - 1  # Of two columns of one seed tree; see `Verifier.check_products`.
SQUARE_LIMIT = (1 << 31) - 1


class TraceRangeError(CoframeError):
    """A correct trace has a value that the audit cannot prove."""


class RangeMonitor:
    def __init__(self, model: ModelConfig, format_version: int) -> None:
        table = build_step_table(model)
        self._accumulators = list(table.matmuls)
        # One seed tree masks the same unit of all tensors of a group.
        self._products: list[tuple[str, str]] = []
        for matmul in table.matmuls.values() if format_version >= 3 else ():
            if matmul.has_bias:
                left = matmul.operands[0]
                right = left if matmul.layer is None else f"gradient{matmul.layer}"
                self._products += [(left, right)] * (table.tensors[left].group == table.tensors[right].group)
        self._peak = 0.0, ""  # The largest share of a limit, and the value that has it.

    def observe_step(self, trainer: Trainer) -> None:
        tensors = trainer.tensors
        for name in self._accumulators:
            magnitude = max(int(tensors[name].max()), -int(tensors[name].min()))
            self._record_share(magnitude / ACCUMULATOR_LIMIT, f"the accumulator {name}", trainer.step)
        for left, right in self._products:
            products = (tensors[left][: len(tensors[right])].astype(np.int64) * tensors[right]).sum(axis=0)
            share = int(np.abs(products).max()) / (SQUARE_LIMIT if left == right else PRODUCT_LIMIT)
            self._record_share(share, f"the product of {left} and {right}", trainer.step)

    def describe_excess(self, max_share: float = 1.0) -> str | None:
        """Return None unless a value has exceeded `max_share` of its limit."""
        share, value = self._peak
        if share <= max_share:
            return None
        return f"{value} reaches {share:.2f} times the limit of the audit, expected at most {max_share:g}"

    def _record_share(self, share: float, name: str, step: int) -> None:
        if share > self._peak[0]:
            self._peak = share, f"{name} of step {step}"
