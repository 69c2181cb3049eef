"""Searches for the pattern that real check plans refuse least often, to test `coframe.audit.bounds`.

A forged value is false in every respect here, and no training runs. `detection.py` measures real forgers.
"""

import math
from itertools import product

import numpy as np

from coframe.audit.base_plan import OpeningChoice
from coframe.audit.challenge import Challenge
from coframe.audit.hashing import BoolArray
from coframe.audit.layout import build_trace_layout
from coframe.audit.plan import CheckPlan
from coframe.audit.step_sample import StepSample
from coframe.model.formats import Int64Array
from coframe.model.layout import list_layers
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.model_config import ModelConfig, Recipe
from coframe.testbed.forgers.detection import derive_audit_seeds
from coframe.testbed.forgers.patterns import PATTERN_KINDS, WeightPattern
from coframe.testbed.forgers.prediction import get_product_shares, list_detecting_units

_WEIGHTS = "weights"


class PatternSearch:
    """Each method returns the refusal rate of every pattern that it tries."""

    def __init__(
        self, model: ModelConfig, recipe: Recipe, policy: AuditPolicy, audit_count: int, outlier_step: int | None = None
    ) -> None:
        self._model, self._step_count, self._audit_count = model, recipe.local_steps, audit_count
        self._groups = build_trace_layout(model).groups
        # For the weights and for each group's [step, unit]: the audits and flat indices at which a forgery is found.
        parts: dict[str, list[Int64Array]] = {name: [] for name in (_WEIGHTS, *self._groups)}
        for audit in range(audit_count):
            seeds = derive_audit_seeds(b"pattern search", audit)
            challenge = Challenge(model, recipe, policy, seeds[0])
            histories = np.full((recipe.local_steps, len(challenge.cells.layers)), 1000, np.int32)
            if outlier_step is not None:
                histories[outlier_step] *= 8
            plan = CheckPlan(challenge, StepSample(challenge, histories), seeds[1])
            choice = OpeningChoice(plan, seeds[2])
            cells = plan.history_cells[get_product_shares(plan, choice) > 0]
            parts[_WEIGHTS].append(challenge.cells.get_parameter_indices(model)[cells])
            for name, group in self._groups.items():
                steps, units = list_detecting_units(plan, choice, name)
                parts[name].append(steps * group.width + units)
        self._checks = {
            name: (np.arange(audit_count).repeat(list(map(len, indices))), np.concatenate(indices))
            for name, indices in parts.items()
        }

    def _measure_rate(self, name: str, mask: BoolArray) -> float:
        audits, indices = self._checks[name]
        return len(np.unique(audits[mask.reshape(-1)[indices]])) / self._audit_count

    def search_weights(self, share: float) -> dict[str, float]:
        arguments = product(PATTERN_KINDS, [share], range(len(list_layers(self._model))), range(3))
        patterns = (WeightPattern(*values) for values in arguments)
        return {repr(pattern): self._measure_rate(_WEIGHTS, pattern.build_mask(self._model)) for pattern in patterns}

    def search_columns(self, share: float) -> dict[str, float]:
        """Try rectangles of steps and units in each group, from whole steps to whole units."""
        rates, generator = {}, np.random.default_rng(0)
        for (name, group), exponent, order in product(self._groups.items(), (0, 0.5, 1), ("first", "last", "random")):
            mask, unit_count = np.zeros((self._step_count, group.width), bool), math.ceil(share**exponent * group.width)
            mask[: math.ceil(share * mask.size / unit_count), :unit_count] = True
            if order != "first":
                mask = np.flip(mask) if order == "last" else generator.permutation(generator.permutation(mask), axis=1)
            rates[f"{name}, {unit_count} {order} units"] = self._measure_rate(name, mask)
        return rates

    def search_step(self, step: int) -> dict[str, float]:
        """Forge all units of each group in one step."""
        masks = {
            name: (np.arange(self._step_count) == step).repeat(group.width) for name, group in self._groups.items()
        }
        return {f"{name}, step {step}": self._measure_rate(name, mask) for name, mask in masks.items()}
