"""The forgeries of the detection tables in docs/threat-model.md."""

import math
from dataclasses import replace
from typing import NamedTuple

from coframe.model.layout import get_parameter_count, list_layers
from coframe.model.step_table import STEM_NAMES, build_step_table
from coframe.protocol.model_config import ModelConfig
from coframe.testbed.forgers.claim_forgeries import HiddenSpike, ShiftedMixtureEntry
from coframe.testbed.forgers.delta_forgeries import (
    PeriodicSteering,
    RandomGradient,
    ReplacedDelta,
    SparseSteering,
    SteeredDelta,
    WeightJump,
    WrappedGradient,
)
from coframe.testbed.forgers.operation_forgeries import (
    CopiedSteps,
    ForgedOperandUnits,
    HighBitFlip,
    LossTensorJump,
    OmittedReluMask,
    OversizedFrame,
    ScaledTensor,
    ShiftedStripCells,
    StaleWeights,
    SteeredRows,
)
from coframe.testbed.forgers.patterns import PATTERN_KINDS, WeightPattern
from coframe.testbed.forgers.trainer import Forgery

# Fitting a mixture to more outputs is slow, and changes so many entries that the input checks find it sooner.
_MAX_SOLVED_WIDTH = 128


class CatalogEntry(NamedTuple):
    family: str
    variant: str
    forgery: Forgery


def list_delta_forgeries() -> list[CatalogEntry]:
    entries = [CatalogEntry("delta replaced after training", "x 1.1", ReplacedDelta(scale=1.1))]
    targets = {
        "x 0.9": (0.9, 0.0),
        "x 1.1": (1.1, 0.0),
        "x 2": (2.0, 0.0),
        "x -1": (-1.0, 0.0),
        "+ 10% noise": (1.0, 0.1),
        "random": (0.0, 1.0),
    }
    for variant, (scale, noise) in targets.items():
        for magnitude in (1, 8):
            forgery = SteeredDelta(scale=scale, noise=noise, magnitude=magnitude)
            entries.append(
                CatalogEntry("delta steered by false gradients", f"{variant}, entries of {magnitude} RMS", forgery)
            )
    one_step = RandomGradient(step_fraction=0, magnitude=1000)
    return [
        *entries,
        CatalogEntry("jump in one step", "weights", WeightJump()),
        CatalogEntry("jump in one step", "gradient", one_step),
        CatalogEntry("jump in one step", "gradient of one layer", replace(one_step, layers=(1,))),
        CatalogEntry("wrong starting weights", "10% noise", WeightJump(noise=0.1, is_at_start=True, is_undone=True)),
    ]


def list_operation_forgeries(model: ModelConfig, step_fraction: float) -> list[CatalogEntry]:
    """Forge each operation of the step table, one at a time."""
    table, entries = build_step_table(model), []
    for name, spec in table.tensors.items():
        if name in STEM_NAMES:
            continue
        if not spec.is_accumulator:
            entries.append(CatalogEntry("elementwise output halved", name, ScaledTensor(name=name)))
        else:
            entries.append(CatalogEntry("matmul output halved", name, ScaledTensor(name=name)))
            if spec.width <= _MAX_SOLVED_WIDTH:
                forgery = ScaledTensor(name=name, solved_fraction=1.0)
                entries.append(CatalogEntry("matmul output halved, mixture fitted", name, forgery))
    entries += [
        CatalogEntry(
            "matmul output halved, mixture fitted", "forward2, half", ScaledTensor(name="forward2", solved_fraction=0.5)
        ),
        CatalogEntry("matmul output halved, operand units forged", "forward2", ForgedOperandUnits(name="forward2")),
        CatalogEntry("high accumulator bit flipped", "bit 31", HighBitFlip(name="backward2", bit_index=31)),
        CatalogEntry("high accumulator bit flipped", "bit 28", HighBitFlip(name="backward2", bit_index=28)),
        CatalogEntry("input out of range", "one frame", OversizedFrame()),
        CatalogEntry("activation mask omitted", "gradient4", OmittedReluMask(layer=4)),
        CatalogEntry("loss term omitted", "decoder terms", ScaledTensor(name="backward5", scale=0)),
        *(
            CatalogEntry("random weight gradient", f"layer {layer}", RandomGradient(layers=(layer,)))
            for layer in range(len(list_layers(model)))
        ),
        CatalogEntry("copied steps", "tensors", CopiedSteps()),
        CatalogEntry("copied steps", "tensors and strips", CopiedSteps(copies_strips=True)),
        CatalogEntry("stale weights", "forward0, committed", StaleWeights(name="forward0")),
        CatalogEntry("stale weights", "backward2, committed", StaleWeights(name="backward2")),
        CatalogEntry("stale weights", "forward1, not committed", StaleWeights(name="forward1", is_committed=False)),
    ]
    return [entry._replace(forgery=replace(entry.forgery, step_fraction=step_fraction)) for entry in entries]


def list_narrow_forgeries(model: ModelConfig) -> list[CatalogEntry]:
    """Forgeries of a small part of a tensor or of the run. A sampled audit misses some of them."""
    rows = [
        CatalogEntry("one example row", f"{label}, {fraction:.0%} of steps", replace(forgery, step_fraction=fraction))
        for label, forgery in [
            ("gradient0", SteeredRows(layers=(0,))),
            ("backward0", SteeredRows(layers=(0,), forges_matmul=True)),
            ("every gradient", SteeredRows(layers=tuple(range(len(list_layers(model)))))),
        ]
        for fraction in (0.25, 0.02)
    ]
    one_step = SteeredRows(layers=(0,), row_count=128, step_fraction=0)
    return [
        *rows,
        CatalogEntry("all rows in one step", "gradient0", one_step),
        CatalogEntry("all rows in one step", "backward0", replace(one_step, forges_matmul=True)),
        CatalogEntry(
            "strip cells of forward5", "1 a strip, at the start's limit", ShiftedStripCells(layer=5, reach=1000)
        ),
        CatalogEntry("strip cells of forward5", "1 a strip, within both limits", ShiftedStripCells(layer=5)),
        CatalogEntry(
            "strip cells of forward5", "13 a strip, within both limits", ShiftedStripCells(layer=5, cell_count=13)
        ),
        CatalogEntry(
            "2% of units", "hidden1 x 8 + 1", ScaledTensor(name="hidden1", scale=8, offset=1024, unit_fraction=0.02)
        ),
        CatalogEntry("1% of weights", "delta x -4", ReplacedDelta(scale=-4, pattern=WeightPattern("cells", 0.01))),
        CatalogEntry("small change of the delta", "+ 3% noise", SteeredDelta(noise=0.03)),
        CatalogEntry("small change of the delta", "x 0.9, only the codes", SteeredDelta(scale=0.9, targets_codes=True)),
        CatalogEntry(
            "small change of the delta", "+ 10% noise, only the codes", SteeredDelta(noise=0.1, targets_codes=True)
        ),
    ]


def list_weight_forgeries() -> list[CatalogEntry]:
    """Set a share of the weights to -4 or -1 times their delta, or as near to that as the step sizes allow."""
    entries = []
    for share in (0.02, 0.05):
        for kind in PATTERN_KINDS:
            forgery = SteeredDelta(scale=-4, pattern=WeightPattern(kind, share), is_sparse=False)
            entries.append(CatalogEntry(f"{share:.0%} of weights, every gradient chosen", kind, forgery))
        columns = WeightPattern("columns", share)
        entries += [
            CatalogEntry(f"{share:.0%} of weights, {method}", "columns", item)
            for method, item in (
                ("replaced after training", ReplacedDelta(scale=-1, pattern=columns)),
                ("2^31 added to every gradient", WrappedGradient(pattern=columns)),
                ("x -4 with few false gradients", SteeredDelta(scale=-4, pattern=columns)),
                ("x -1 with few false gradients", SteeredDelta(scale=-1, pattern=columns)),
            )
        ]
    return entries


def list_single_step_forgeries(model: ModelConfig, step_count: int) -> list[CatalogEntry]:
    """Forge one computed tensor in one early step, where it moves the delta most."""
    one_step = ScaledTensor(name="gradient2", step_fraction=0, single_step=step_count // 10)
    names = [name for name in build_step_table(model).tensors if name not in STEM_NAMES]
    return [
        CatalogEntry("latent gradient replaced by noise", "after the warm-up", LossTensorJump()),
        CatalogEntry("latent gradient replaced by noise", "step 0", LossTensorJump(single_step=0)),
        *(CatalogEntry("tensor x 16", name, replace(one_step, name=name, scale=16)) for name in names),
        *(CatalogEntry(f"tensor x {scale}", "gradient2", replace(one_step, scale=scale)) for scale in (8, 4, -1)),
        CatalogEntry("tensor + 2^-10", "gradient2", replace(one_step, scale=1, offset=1)),
    ]


def list_decoy_forgeries(model: ModelConfig, step_count: int) -> list[CatalogEntry]:
    """Forgeries with valid steps whose large gradients are meant to draw the checks away."""
    step, rows = step_count // 10, get_parameter_count(model) / model.hidden_width
    forgeries = {
        "tensor x 16": ScaledTensor(name="gradient2", step_fraction=0, single_step=step, scale=16),
        "latent gradient replaced by noise": LossTensorJump(),
        "all rows in one step": SteeredRows(layers=(0,), row_count=128, step_fraction=0),
        "jump in one step": RandomGradient(step_fraction=0, single_step=step, magnitude=100),
    }
    decoys = {
        "the last tenth": range(step_count - step, step_count),
        "every eighth of the second half": range(step_count // 2 + 4, step_count, 8),
        "the next 16 steps": range(step + 1, step + 17),
    }
    entries = [
        CatalogEntry(family, variant, replace(forgery, decoy_steps=steps))
        for family, forgery in forgeries.items()
        for variant, steps in decoys.items()
    ]
    return entries + [
        CatalogEntry(f"{share:.0%} of weights x -1 in 7 steps", "the last step", PeriodicSteering(row_count=count))
        for share in (0.02, 0.05)
        if (count := math.ceil(share * rows)) < model.feature_width
    ]


def list_adaptive_forgeries(model: ModelConfig, step_count: int) -> list[CatalogEntry]:
    """Forgeries that exploit a limit of a bound: false claims in the answers, or the fewest false values."""
    step, row_count = step_count // 10, math.ceil(0.02 * get_parameter_count(model) / model.hidden_width)
    wrapped = WrappedGradient(pattern=WeightPattern("columns", 0.02), decoy_steps=range(step_count - 10, step_count))
    one_unit = ScaledTensor(name="hidden1", scale=1, offset=30_000, unit_fraction=0)
    entries = [
        CatalogEntry("one input of forward2 + 29", "false unit", one_unit),
        CatalogEntry(
            "one input of forward2 + 29", "false mixture entry", ShiftedMixtureEntry(name="forward2", offset=30_000)
        ),
        CatalogEntry("2% of weights, 2^31 added to every gradient", "10 decoy steps", wrapped),
        *(
            CatalogEntry(
                f"gradient0 x {scale} in one step",
                "false histories",
                HiddenSpike(name="gradient0", scale=scale, single_step=step),
            )
            for scale in (8, 16)
        ),
    ]
    if row_count < model.feature_width:
        entries.append(
            CatalogEntry("2% of weights x -1", "fewest false gradients", SparseSteering(row_count=row_count))
        )
    return entries
