"""The native trainer with a method for each stage of a step, which forgers and attacks override."""

import numpy as np

from coframe.model.data import TrainingExamples
from coframe.model.formats import Int32Array
from coframe.model.layout import split_layers
from coframe.model.optimizer import apply_gradients
from coframe.model.program import Instruction, Opcode, Program
from coframe.model.step_table import Operation
from coframe.model.trainer import Observer, Trainer
from coframe.protocol.model_config import ModelConfig, Recipe


class StepwiseTrainer(Trainer):
    """Computes the same bits as `Trainer`, one method call at a time, so that a subclass can change any stage."""

    def __init__(self, model: ModelConfig, recipe: Recipe, start_weights: Int32Array, thread_count: int = 1) -> None:
        super().__init__(model, recipe, start_weights, thread_count)
        self._programs = {item: Program(self._compile_operation(item), thread_count) for item in self.table.operations}
        self._gradients = np.empty_like(self.weights)
        instructions = []
        for layer, output in enumerate(split_layers(model, self._gradients)):
            gather, _ = self._compile_operand(self.table.matmuls[f"forward{layer}"])
            pack, factors = self._compile_factors(f"forward{layer}", self.tensors[f"gradient{layer}"])
            instructions += [*gather, *pack, Instruction(Opcode.MULTIPLY_TRANSPOSED, (output, *factors))]
        self._gradient_program = Program(instructions, thread_count)

    def load_batch(self, transitions: TrainingExamples) -> None:
        Program(self._compile_batch(transitions)).run(self.step)

    def run_operation(self, operation: Operation) -> None:
        self._programs[operation].run()

    def compute_tensors(self) -> None:
        for operation in self.table.operations:
            self.run_operation(operation)

    def compute_weight_gradients(self) -> Int32Array:
        """Return the flat gradient of the current tensors, in a buffer that the next call overwrites."""
        self._gradient_program.run()
        return self._gradients

    def apply_gradients(self, gradients: Int32Array) -> None:
        layers = zip(
            *(split_layers(self.model, flat) for flat in (self.weights, self.momentum, gradients)), strict=True
        )
        for (weights, momentum, gradient), step_size in zip(layers, self.step_sizes[:, self.step], strict=True):
            apply_gradients(weights, momentum, gradient, int(step_size))
        self.refresh_strips()

    def update_weights(self) -> None:
        self.apply_gradients(self.compute_weight_gradients())

    def run(self, transitions: TrainingExamples, observer: Observer | None = None) -> Int32Array:
        while self.step < self.recipe.local_steps:
            self.load_batch(transitions)
            self.compute_tensors()
            if observer is not None:
                observer(self)
            self.update_weights()
            self.step += 1
        return self.weights
