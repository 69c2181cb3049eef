"""How many of 300 audits refuse each forgery."""

import re
import time
from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks.audit.inputs import create_recipe, get_honest_delta, get_start_weights, get_transitions
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.model_config import MODEL_PRESETS
from coframe.testbed.forgers import catalog
from coframe.testbed.forgers.detection import measure_detection

CHALLENGE_COUNT = 300


class Setting(NamedTuple):
    preset: str
    step_count: int
    pattern: str = ""  # Selects by `Task.label`.


# A forgery takes minutes on `full`. These leave out variants that differ only in a layer of the same shape.
_FULL_PATTERNS = (
    r"^(narrow|weights 2%)",
    r"^adaptive one input",
    r"^decoy .*(16|noise): the last tenth",
    r"^weights 5%.*(chosen: (columns|rows)|few false)",
    r"^delta (?!.*(8 RMS|x 2,|random,))",
    r"^25% (?!.*: ((forward|backward|hidden|gradient|layer )[034567]|backward1)$)",
    r"^one step (?!.*x 16: (?!(forward1|hidden0|gradient2|gradient4|latent|backward5)$))",
)
_LONG_RUN_PATTERNS = (
    r"^weights 2%.*chosen: columns",
    r"^one step latent.*warm-up",
    r"^25%.*(fitted|forged): forward2$",
)
SETTINGS = {
    "small": Setting("small", 500),
    "full": Setting("full", 40, "|".join(_FULL_PATTERNS)),
    "full-500": Setting("full", 500, "|".join(_LONG_RUN_PATTERNS)),
}


class DetectionRow(msgspec.Struct):
    setting: str
    section: str
    family: str
    variant: str
    refused_count: int
    real_audit_count: int
    failed_checks: dict[str, int]
    distance: float  # From the honest delta, relative to its norm.
    cpu_s: int


class Task(NamedTuple):
    setting: str
    section: str
    entry: catalog.CatalogEntry

    @property
    def label(self) -> str:
        return f"{self.section} {self.entry.family}: {self.entry.variant}"


def list_tasks(name: str) -> list[Task]:
    setting = SETTINGS[name]
    model = MODEL_PRESETS[setting.preset]
    sections = {
        "weights": catalog.list_weight_forgeries(),
        "one step": catalog.list_single_step_forgeries(model, setting.step_count),
        "decoy": catalog.list_decoy_forgeries(model, setting.step_count),
        "adaptive": catalog.list_adaptive_forgeries(model, setting.step_count),
        "delta": catalog.list_delta_forgeries(),
        "narrow": catalog.list_narrow_forgeries(model),
        "25%": catalog.list_operation_forgeries(model, 0.25),
    }
    for fraction in (0.1, 0.02):
        first_of_family = {entry.family: entry for entry in reversed(catalog.list_operation_forgeries(model, fraction))}
        sections[f"{fraction:.0%}"] = list(reversed(first_of_family.values()))
    tasks = [Task(name, section, entry) for section, entries in sections.items() for entry in entries]
    return [task for task in tasks if re.search(setting.pattern, task.label)]


def run_task(task: Task, sample_size: int) -> DetectionRow:
    (preset, step_count, _), started_at = SETTINGS[task.setting], time.process_time()
    pool = MODEL_PRESETS[preset], create_recipe(step_count), AuditPolicy()
    inputs = get_start_weights(preset), get_transitions(preset, step_count)
    result = measure_detection(*pool, *inputs, task.entry.forgery, CHALLENGE_COUNT, sample_size)
    honest = get_honest_delta(preset, step_count)
    distance = np.linalg.norm((result.delta - honest).astype(np.float32)) / np.linalg.norm(honest.astype(np.float32))
    return DetectionRow(
        *task[:2],
        *task.entry[:2],
        result.refused_count,
        result.real_audit_count,
        dict(result.failed_checks),
        round(float(distance), 3),
        round(time.process_time() - started_at),
    )
