"""Replays a training run without its largest layers, from recorded values of the tensors that those layers produce."""

from coframe.model.data import TrainingExamples
from coframe.model.formats import Int32Array
from coframe.model.program import Program
from coframe.model.step_table import Elementwise, StepTable, build_step_table
from coframe.model.trainer import Observer, Trainer
from coframe.protocol.model_config import ModelConfig, Recipe


def _list_omitted_accumulators(table: StepTable, omitted_layers: frozenset[int]) -> set[str]:
    return {name for name, matmul in table.matmuls.items() if matmul.layer in omitted_layers}


def list_given_tensors(model: ModelConfig, omitted_layers: frozenset[int]) -> tuple[str, ...]:
    """Return the outputs of the operations that read an accumulator of `omitted_layers`, in execution order."""
    table = build_step_table(model)
    accumulators = _list_omitted_accumulators(table, omitted_layers)
    outputs = (
        operation.output
        for operation in table.operations
        if isinstance(operation, Elementwise) and any(cell.tensor in accumulators for cell in operation.cells)
    )
    return tuple(dict.fromkeys(outputs))


class PartialTrainer(Trainer):
    """`table`, `tensors` and `strips` lack the matmuls of `omitted_layers`, whose `weights` stay 0 and untouched."""

    def __init__(
        self,
        model: ModelConfig,
        recipe: Recipe,
        start_weights: Int32Array,
        thread_count: int,
        omitted_layers: frozenset[int],
    ) -> None:
        self._omitted_layers = omitted_layers
        super().__init__(model, recipe, start_weights, thread_count)

    def _build_table(self) -> StepTable:
        table = build_step_table(self.model)
        accumulators = _list_omitted_accumulators(table, self._omitted_layers)
        omitted_outputs = accumulators.union(list_given_tensors(self.model, self._omitted_layers))
        return StepTable(
            {name: spec for name, spec in table.tensors.items() if name not in accumulators},
            tuple(operation for operation in table.operations if operation.output not in omitted_outputs),
            {name: matmul for name, matmul in table.matmuls.items() if name not in accumulators},
        )

    def replay(self, transitions: TrainingExamples, load_tensors: Observer, observer: Observer) -> None:
        """Run the remaining steps. At the start of each, `load_tensors` must fill those of `list_given_tensors`."""
        compute = Program(self._compile_batch(transitions) + self._compile_operations(), self.thread_count)
        update = Program(self._compile_updates(), self.thread_count)
        while self.step < self.recipe.local_steps:
            load_tensors(self)
            compute.run(self.step)
            observer(self)
            update.run(self.step)
            self.step += 1
