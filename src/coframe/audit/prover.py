"""The site's side of an audit. Its caller verifies each seed, since two for one exchange could open every share."""

import threading
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace

from coframe.audit.base_responder import BaseResponder
from coframe.audit.committed_run import CommittedRun, TrainerFactory
from coframe.audit.hashing import DIGEST_WORDS
from coframe.audit.memory_trace import MemoryTrace
from coframe.audit.responder import Responder
from coframe.audit.trace import DirectoryTrace
from coframe.audit.trace_directory import DisclosureError, TraceDirectory
from coframe.model.layout import get_parameter_count
from coframe.model.trainer import Trainer
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.errors import IntegrityError


class Prover:
    """Answers the audit of the trace that `train_and_commit` stored in `directory`."""

    def __init__(
        self,
        directory: Path,
        thread_count: int = 1,
        memory_trace: MemoryTrace | None = None,
        *,
        create_trainer: TrainerFactory = Trainer,
        responder_type: type[BaseResponder[Any, Any]] = Responder,
        uses_step_records: bool = True,
        earlier_seeds: Sequence[bytes] = (),
    ) -> None:
        """With `uses_step_records` of False, it trains every layer again, which gives the same answers.

        `earlier_seeds` are those that an earlier prover of this trace has answered.
        """
        self._uses_step_records, self._seeds = uses_step_records, list(earlier_seeds)
        self._files, self._thread_count = TraceDirectory(directory), thread_count
        self._memory_trace, self._create_trainer, self._responder_type = memory_trace, create_trainer, responder_type
        self._responder: BaseResponder[Any, Any] | None = None
        self._lock = threading.Lock()

    def answer(self, exchange_index: int, seed: bytes) -> bytes:
        """Return the answer to `seed`. A repeated call gives the same bytes, also in a new process.

        Raises `DisclosureError` if this prover has another seed for the exchange, or none for an earlier one.
        """
        with self._lock:
            limit = min(len(self._seeds), EXCHANGE_COUNT - 1)
            if not 0 <= exchange_index <= limit:
                raise DisclosureError(f"exchange_index is {exchange_index}, expected 0 to {limit}")
            if exchange_index == len(self._seeds):
                self._seeds.append(seed)
            if (expected := self._seeds[exchange_index]) != seed:
                raise DisclosureError(f"exchange {exchange_index} has the seed {seed.hex()}, expected {expected.hex()}")
            responder = self._responder = self._responder or self._load_responder()
            answer = responder.compute_answer(self._seeds[: exchange_index + 1])
            if exchange_index == EXCHANGE_COUNT - 1:
                self._responder = None
            return answer

    def _load_responder(self) -> BaseResponder[Any, Any]:
        files, manifest = self._files, self._files.load_manifest()
        if manifest.version != (expected := self._responder_type.version):
            raise IntegrityError(f"the trace in {files.path} has audit version {manifest.version}, expected {expected}")
        if not self._uses_step_records:
            manifest = replace(manifest, has_step_records=False, stored_layers=())
        model, recipe = manifest.model, manifest.recipe
        secret, context = bytes.fromhex(manifest.secret), bytes.fromhex(manifest.context)
        start_weights = files.map_array("start_weights", np.int32, (get_parameter_count(model),))
        step_roots = files.map_array("step_roots", np.uint32, (recipe.local_steps, DIGEST_WORDS))
        delta = files.map_array("delta", np.int8 if recipe.has_compact_delta else np.int32, start_weights.shape)
        if memory_trace := self._memory_trace:
            start_weights, delta = (
                memory_trace.start_weights,
                delta if memory_trace.delta is None else memory_trace.delta,
            )
        run = CommittedRun(model, recipe, manifest.policy, secret, context, start_weights, step_roots, delta)
        trace = memory_trace or DirectoryTrace(files, manifest, run, self._create_trainer, self._thread_count)
        return self._responder_type(run, trace)
