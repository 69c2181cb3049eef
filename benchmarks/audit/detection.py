"""How many of 300 real audits refuse each forgery."""

import multiprocessing
import re
import sys
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import NamedTuple

import msgspec
import psutil

from benchmarks.audit.inputs import get_start_weights, get_transitions
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.testbed.forgers.catalog import (
    CatalogEntry,
    list_delta_forgeries,
    list_narrow_forgeries,
    list_operation_forgeries,
)
from coframe.testbed.forgers.detection import measure_detection

CHALLENGE_COUNT = 300


class Setting(NamedTuple):
    preset: str
    step_count: int
    batch_size: int  # The number of audits that share one replay.
    worker_gib: int
    pattern: str = ""  # Selects by `Task.label`.


# A forgery takes 10 GB and up to an hour on `full` with 500 steps, so only these run there.
_LONG_RUN_PATTERNS = (
    r"^25%.*mixture fitted: (forward2|forward5|backward2)$",
    r"^25%.*(halved: forward1|halved: hidden1|: variance|: layer 1|: tensors|committed)$",
    r"^delta.*(x 0.9, entries of 1 RMS|10% noise, entries of 1 RMS|one step: gradient)$",
)
SETTINGS = {
    "small": Setting("small", 500, 100, 3),
    "full": Setting("full", 8, 50, 6, r"^(delta|25%|narrow)"),
    "full-500": Setting("full", 500, 100, 10, "|".join(_LONG_RUN_PATTERNS)),
}


class Task(NamedTuple):
    section: str  # "delta", "narrow", or the share of forged steps.
    entry: CatalogEntry

    @property
    def label(self) -> str:
        return f"{self.section} {self.entry.family}: {self.entry.variant}"


class DetectionRow(msgspec.Struct):
    section: str
    family: str
    variant: str
    refused_count: int
    challenge_count: int
    failed_checks: dict[str, int]


def list_tasks(setting: Setting) -> list[Task]:
    model = MODEL_PRESETS[setting.preset]
    tasks = [Task("narrow", entry) for entry in list_narrow_forgeries()]
    tasks += [Task("delta", entry) for entry in list_delta_forgeries()]
    tasks += [Task("25%", entry) for entry in list_operation_forgeries(model, 0.25)]
    for fraction in (0.1, 0.02):
        first_of_family = {entry.family: entry for entry in reversed(list_operation_forgeries(model, fraction))}
        tasks += [Task(f"{fraction:.0%}", entry) for entry in reversed(first_of_family.values())]
    return [task for task in tasks if re.search(setting.pattern, task.label)]


def run_task(setting: Setting, task: Task) -> DetectionRow:
    result = measure_detection(
        MODEL_PRESETS[setting.preset],
        Recipe(local_steps=setting.step_count),
        AuditPolicy(),
        get_start_weights(setting.preset),
        get_transitions(setting.preset, setting.step_count),
        task.entry.forgery,
        CHALLENGE_COUNT,
        setting.batch_size,
    )
    print(f"{task.label}: {result.refused_count} {dict(result.failed_checks)}", file=sys.stderr, flush=True)
    return DetectionRow(
        task.section, *task.entry[:2], result.refused_count, CHALLENGE_COUNT, dict(result.failed_checks)
    )


def measure_rows(setting: Setting, pattern: str, worker_count: int) -> Iterator[DetectionRow]:
    tasks = [task for task in list_tasks(setting) if re.search(pattern, task.label)]
    get_start_weights(setting.preset)  # Forked workers inherit it.
    worker_count = max(1, min(worker_count, psutil.virtual_memory().available // (setting.worker_gib << 30)))
    with ProcessPoolExecutor(worker_count, multiprocessing.get_context("fork")) as executor:
        yield from executor.map(partial(run_task, setting), tasks)
