"""Records spans in the workers of unchanged nodes and simulated sites, if this directory is on their PYTHONPATH.

Each worker appends JSON lines to a file in the directory that SPAN_DIRECTORY names:
[name, tag, span ID, parent's ID, start, end, exception type or null]. Times are Unix times.
"""

import atexit
import functools
import importlib
import inspect
import itertools
import json
import os
import sys
import threading
import time
from collections import deque
from collections.abc import Callable
from contextvars import ContextVar
from pathlib import Path
from typing import Any

FLUSH_INTERVAL_S = 1.0


def get_site_name(site: Any, *_: object, **__: object) -> str:
    return site.pool.credentials.name


def get_argument(index: int) -> Callable[..., object]:
    return lambda *arguments, **_: arguments[index]


# A span's name, to its function and to an optional function of the same arguments that returns the span's tag.
SITE_SPANS = {
    "wait_for_round": ("site.follower:PoolFollower.wait_for_round", get_site_name),
    "prepare": ("site.client:SiteClient.prepare_submission", get_site_name),
    "train": (
        "site.contributor:Contributor.build_contribution",
        lambda _, job: next(part for part in job.directory.parts if part.startswith("simulated-")),
    ),
    "submit": ("site.client:SiteClient.submit", get_site_name),
    "audit": ("site.client:SiteClient.answer_audit", get_site_name),
    "prove": ("site.client:PreparedSubmission.compute_answer", lambda item, _: item.commitment.message.participant),
    "pause": ("testbed.behaviors:SimulatedSite._pause", lambda site, _: site.profile.name),
    "save_state": ("site.state:SiteStore.update_state", lambda store, **_: store.directory.name),
    "download": ("site.follower:PoolFollower._download_update", get_site_name),
    "apply_update": ("site.weights:UpdateStream.apply_bytes", None),
    "own_link": ("client.link:RateLimiter.wait_for_bytes", None),
    "store_log": ("client.witness:Witness._store_update", lambda witness, _: witness._pool.credentials.name),
    "probe": ("client.node_monitor:NodeMonitor._send_probe", get_argument(1)),
}
NODE_SPANS = {
    "etcd_write": ("storage.metadata.store:MetadataStore.transact", lambda _, __, puts, *a, **k: min(puts, default="")),
    "etcd_read": ("storage.metadata.etcd:EtcdStore.get", None),
    "disk": ("storage.blobs.file_io:run_disk_task", None),
    "bulk_write": ("storage.blobs.file_io:run_bulk_write", None),
    "compute": ("storage.blobs.file_io:run_compute_task", None),
}
API_SPANS = {
    "commitment": ("node.api.admission:Admission.pin_commitment", lambda _, item, *__: item.message.participant),
    "payload": ("node.api.admission:Admission.save_payload", get_argument(1)),
    "answer": ("node.api.admission:Admission.record_answer", lambda _, site, __, index, *a: [site, index]),
    "read_body": ("node.api.bodies:RequestBody.read_into", None),
    "permit": ("storage.blobs.upload_scheduler:Permit.acquire", None),
    "peer_write": ("storage.blobs.replication:Replication._send_request", lambda _, item, *a: item.node_index),
    "send_blob": ("node.api.update_sender:UpdateSender.send_range", lambda _, __, data, ___: len(data)),
    "send_reversed": ("node.api.update_sender:UpdateSender.send_reversed", None),
    "get_blob": ("node.rounds.update_prefetch:read_head_update", None),
    "record_witness": ("node.recovery.replies:ReplyRecorder.record_reply", lambda _, __, reply, ___: reply.index),
}
CORE_SPANS = {
    "evaluation": ("node.rounds.evaluator:Evaluator._evaluate_slot", get_argument(1)),
    "gates": ("node.rounds.evaluator:Evaluator._evaluate_gates", get_argument(1)),
    "read_blobs": ("storage.blobs.store:BlobStore.get_submissions", None),
    "verify": ("node.rounds.accumulator:Accumulator._run_evaluation", None),
    "record_verdict": ("node.rounds.slot_table:SlotTable.record_verdict", lambda _, slot, *a, **k: slot.participant),
    "close_round": ("node.state.ledger:Ledger.close_round", None),
    "end_round": ("node.rounds.publisher:Publisher.end_round", None),
    "result": ("node.rounds.result_builder:ResultBuilder._compute_ending", None),
    "stage": ("node.rounds.stage_times:StageTimes.measure_stage", get_argument(1)),
    "import_sum": ("node.rounds.sum_transfer:SumTransfer._fetch_sum", None),
    "swap_log_state": ("node.recovery.pool_log:PoolLog.swap_state", lambda _, __, new, *a, **k: new.final_revision),
}
SPANS_BY_MODULE = {
    "coframe.testbed.site_worker": SITE_SPANS,
    "coframe.node.workers.api_worker": NODE_SPANS | API_SPANS,
    "coframe.node.workers.core_worker": NODE_SPANS | CORE_SPANS,
}

finished_spans: deque[tuple[object, ...]] = deque()
span_ids = itertools.count(1)
current_span_id = ContextVar("current_span_id", default=0)


class Span:
    def __init__(self, name: str, tag: object) -> None:
        self._fields = name, tag, next(span_ids), current_span_id.get()

    def __enter__(self) -> None:
        self._token, self._start_s = current_span_id.set(self._fields[2]), time.time()

    def __exit__(self, error_type: type | None, *_: object) -> None:
        finished_spans.append((*self._fields, self._start_s, time.time(), error_type and error_type.__name__))
        current_span_id.reset(self._token)


def wrap_function(function: Callable[..., Any], name: str, get_tag: Callable[..., object] | None) -> Callable[..., Any]:
    def call_function(*arguments: object, **options: object) -> object:
        with Span(name, get_tag and get_tag(*arguments, **options)):
            return function(*arguments, **options)

    async def await_function(*arguments: object, **options: object) -> object:
        with Span(name, get_tag and get_tag(*arguments, **options)):
            return await function(*arguments, **options)

    return functools.wraps(function)(await_function if inspect.iscoroutinefunction(function) else call_function)


def install_span(name: str, target: str, get_tag: Callable[..., object] | None) -> None:
    module_name, _, qualified_name = target.partition(":")
    class_name, _, function_name = qualified_name.rpartition(".")
    module = importlib.import_module(f"coframe.{module_name}")
    function = getattr(owner := getattr(module, class_name) if class_name else module, function_name)
    wrapper = wrap_function(function, name, get_tag)
    importers = [item for key, item in sys.modules.items() if key.startswith("coframe.")]
    for item in (owner, *importers):
        if getattr(item, function_name, None) is function:
            setattr(item, function_name, wrapper)


def flush_spans(path: Path) -> None:
    lines = []
    while finished_spans:
        *fields, start_s, end_s, error = finished_spans.popleft()
        lines.append(json.dumps([*fields, round(start_s, 4), round(end_s, 4), error], separators=(",", ":")) + "\n")
    with path.open("a") as file:
        file.write("".join(lines))


def flush_periodically(path: Path) -> None:
    while True:
        time.sleep(FLUSH_INTERVAL_S)
        flush_spans(path)


def install_spans(directory: Path) -> None:
    for module_name in SPANS_BY_MODULE.keys() & sys.orig_argv:
        for name, (target, get_tag) in SPANS_BY_MODULE[module_name].items():
            install_span(name, target, get_tag)
        path = directory / f"spans-{module_name.rpartition('.')[2]}-{os.getpid()}.jsonl"
        threading.Thread(target=flush_periodically, args=[path], daemon=True).start()
        atexit.register(flush_spans, path)


if "SPAN_DIRECTORY" in os.environ:
    install_spans(Path(os.environ["SPAN_DIRECTORY"]))
