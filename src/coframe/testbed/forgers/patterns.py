"""The ways in which a forger can arrange a given share of the weights."""

import math
from dataclasses import dataclass
from typing import Literal, get_args

import numpy as np

from coframe.audit.hashing import BoolArray
from coframe.model.layout import get_parameter_count, split_layers
from coframe.protocol.model_config import ModelConfig

PatternKind = Literal["columns", "rows", "blocks", "units", "layer", "cells"]
PATTERN_KINDS: tuple[PatternKind, ...] = get_args(PatternKind)


@dataclass(frozen=True)
class WeightPattern:
    """Whole columns, whole rows, a rectangle, whole units (a column and the next layer's row), or random weights.

    `layer` draws those within one layer, and `cells` in the whole model. A pattern starts in `first_layer`, and goes on
    in the next layers if that is full. Rows and columns are adjacent if `seed` is 0, and otherwise random.
    """

    kind: PatternKind
    share: float
    first_layer: int = 1
    seed: int = 0

    def build_mask(self, model: ModelConfig) -> BoolArray:
        """Return a flat mask with at least `share` of the weights, and less than one unit more."""
        mask, generator = np.zeros(get_parameter_count(model), bool), np.random.default_rng(self.seed)
        count, layers = math.ceil(min(self.share, 1) * len(mask)), split_layers(model, mask)
        if self.kind == "cells":
            mask[generator.choice(len(mask), count, replace=False)] = True
        for index in (np.arange(len(layers)) + self.first_layer) % len(layers):
            if (missing_count := count - np.count_nonzero(mask)) <= 0:
                break
            following = layers[index + 1] if self.kind == "units" and index + 1 < len(layers) else None
            self._fill_layer(layers[index], following, int(missing_count), generator)
        return mask

    def _fill_layer(
        self, layer: BoolArray, following: BoolArray | None, count: int, generator: np.random.Generator
    ) -> None:
        rows, columns = (generator.permutation(size) if self.seed else np.arange(size) for size in layer.shape)
        share = min(count / layer.size, 1)
        if self.kind == "layer":
            layer.reshape(-1)[generator.choice(layer.size, min(count, layer.size), replace=False)] = True
        elif self.kind == "rows":
            layer[rows[: math.ceil(share * len(rows))]] = True
        elif self.kind == "blocks":
            rows = rows[: math.ceil(math.sqrt(share) * len(rows))]
            layer[np.ix_(rows, columns[: math.ceil(count / len(rows))])] = True
        elif following is None:
            layer[:, columns[: math.ceil(share * len(columns))]] = True
        else:
            units = columns[: math.ceil(count / (len(rows) + following.shape[1]))]
            layer[:, units], following[units] = True, True
