"""Estimators of a site's frame features. Each returns candidates [candidate, feature], up to scale and sign."""

import numpy as np

from coframe.model.formats import BIAS_INPUT, MASTER_BITS, STEM_LIMIT
from coframe.model.layout import list_layers, split_layers
from coframe.model.network import Network
from coframe.model.trainer import Trainer
from coframe.protocol.model_config import ModelConfig

SEARCH_START_COUNT, SEARCH_STEP_COUNT = 256, 8
EXACT_FEATURE_COUNT = 8  # Fewer features also match by chance.


def fit_ridge(inputs: np.ndarray, outputs: np.ndarray, penalty: float) -> np.ndarray:
    """Return coefficients without an intercept. `penalty` is relative to the mean square of `inputs`."""
    gram = inputs.T @ inputs
    gram += penalty * gram.diagonal().mean() * np.eye(len(gram), dtype=gram.dtype)
    return np.linalg.solve(gram, inputs.T @ outputs)


def remove_leading_components(matrix: np.ndarray, count: int = 32) -> np.ndarray:
    """Remove what most rows share, by subspace iteration. That includes the leaky ReLU's linear part."""
    basis = matrix[:count].T
    for _ in range(3):
        basis = np.linalg.qr(matrix.T @ (matrix @ basis)).Q
    return matrix - matrix @ basis @ basis.T


class WeightDecoder:
    """Reads a change of weights. It knows the base weights, and public frames of other sites."""

    def __init__(self, model: ModelConfig, base_weights: np.ndarray, public_features: np.ndarray) -> None:
        self._model, self._base_weights = model, base_weights
        first_layer = np.float32(split_layers(model, base_weights)[0] / 2**MASTER_BITS)
        masks = np.float32(public_features @ first_layer[:-1] + first_layer[-1] > 0)
        self._mask_inverse = fit_ridge(masks - masks.mean(axis=1, keepdims=True), public_features, 2)
        starts = public_features[:: len(public_features) // SEARCH_START_COUNT][:SEARCH_START_COUNT]
        self._starts = np.rint(starts * BIAS_INPUT).astype(np.int16)

    def decode_units(self, delta: np.ndarray) -> np.ndarray:
        """If one example dominates a unit's gradient, the unit's weights move by the signs of that example's inputs."""
        matrices = [np.float32(matrix[:-1]) for matrix in split_layers(self._model, delta)]
        rows = [matrices[0].T, *(matrices[layer.index] for layer in list_layers(self._model, "decoder")[-1:])]
        rows += [remove_leading_components(row) for row in rows]
        if len(list_layers(self._model, "encoder")) > 1:
            rows.append(np.vstack([matrices[1].T, remove_leading_components(matrices[1].T)]) @ self._mask_inverse)
        return np.vstack(rows)

    def search_memorized_frames(self, delta: np.ndarray) -> np.ndarray:
        """Iterate the trained autoencoder from public frames. It moves them toward the frames that it memorized."""
        network, features, candidates = Network(self._model, self._base_weights + delta), self._starts, []
        for _ in range(SEARCH_STEP_COUNT):
            features = network.decode(network.encode(features)).clip(-STEM_LIMIT, STEM_LIMIT)
            candidates.append(features)
        return np.float32(np.vstack([candidates[0], candidates[-1]]))


class GradientObserver:
    """Records more than any audit opens: whole gradient columns of each step, and all weights after the first move."""

    def __init__(self) -> None:
        self.exact_count, self.columns, self.batch_means = 0, [], []

    def __call__(self, trainer: Trainer) -> None:
        if trainer.step == trainer.recipe.count_warmup_steps() + 1:
            self.first_step_weights = trainer.weights.copy()
        for name, part in (("action", "predictor"), ("frame", "encoder")):
            inputs = np.float64(trainer.tensors[name])
            gradients = np.float64(trainer.tensors[f"gradient{list_layers(trainer.model, part)[0].index}"])
            self.exact_count += count_exact_quotients(inputs[:, :EXACT_FEATURE_COUNT], gradients)
        # An oracle picks the unit in which one example weighs most.
        dominance = np.square(gradients).max(axis=0) / (np.square(gradients).sum(axis=0) + 1)
        self.columns.append(np.float32(gradients[:, dominance.argmax()] @ inputs))
        self.batch_means.append(np.float32(inputs.mean(axis=0)))


def count_exact_quotients(inputs: np.ndarray, gradients: np.ndarray) -> int:
    """Count the units whose weight gradients, divided by their bias gradient, round to the inputs of one example."""
    bias_gradients = gradients.sum(axis=0)
    is_defined = bias_gradients != 0
    quotients = np.rint((gradients.T @ inputs)[is_defined] / bias_gradients[is_defined, None])
    quotients = quotients[np.isin(quotients[:, 0], inputs[:, 0])]
    return int((quotients[:, None] == inputs).all(axis=2).any(axis=1).sum())
