"""An exported revision as a `torch.nn.Module`. It needs the extra `torch`."""

import os
from collections.abc import Sequence

import torch
from torch import Tensor, nn

from coframe.model.export_arithmetic import ExportArithmetic
from coframe.model.formats import ShapeError
from coframe.model.world_model import WorldModel, broadcast_axes


def _get_attribute_name(tensor_name: str) -> str:
    return tensor_name.replace(".", "_")


def _is_capturing() -> bool:
    """Whether a graph is being recorded. It cannot branch on a tensor's values, and its sizes can be symbolic."""
    return bool(torch.compiler.is_compiling() or torch.jit.is_tracing())


class _TorchBackend:
    """A rounding passes its gradient through unchanged."""

    def __init__(self, module: nn.Module) -> None:
        self._module = module

    def get_tensor(self, name: str) -> Tensor:
        return getattr(self._module, _get_attribute_name(name))

    def apply_weight(self, values: Tensor, name: str) -> Tensor:
        return nn.functional.linear(values, self.get_tensor(name))

    def mask_columns(self, values: Tensor, name: str) -> Tensor:
        return values.masked_fill(self.get_tensor(name) == 0, 0)

    def round_down(self, values: Tensor) -> Tensor:
        return values.detach().floor() + (values - values.detach())

    def round_to_even(self, values: Tensor) -> Tensor:
        return values.detach().round() + (values - values.detach())

    def clip_values(self, values: Tensor, limit: float) -> Tensor:
        return values.clamp(-limit, limit)

    def compute_maximum(self, first: Tensor, second: Tensor) -> Tensor:
        return torch.maximum(first, second)

    def join_columns(self, parts: Sequence[Tensor]) -> Tensor:
        shapes = [tuple(part.shape[:-1]) for part in parts]
        shape = torch.broadcast_shapes(*shapes) if _is_capturing() else broadcast_axes("latents and actions", *shapes)
        return torch.cat([part.expand(*shape, -1) for part in parts], -1)


class _FiniteActionCheck(torch.autograd.Function):  # type: ignore[misc]
    """`torch.vmap` permits a branch on a tensor's values only in a function with a batching rule."""

    @staticmethod
    def forward(actions: Tensor) -> None:
        if not actions.isfinite().all():
            raise ShapeError("actions contain NaN or infinity, expected finite values")

    @staticmethod
    def setup_context(*_: object, **__: object) -> None:
        pass

    @staticmethod
    def vmap(_info: object, _axes: object, actions: Tensor) -> tuple[None, None]:
        return _FiniteActionCheck.apply(actions), None


class TorchWorldModel(nn.Module):  # type: ignore[misc]
    """The methods of `WorldModel` on tensors, differentiable in the features, latents, actions and parameters.

    The parameters are float64, which keeps the tolerance of `WorldModel`. `float()` trades that for speed.
    """

    def __init__(self, model: WorldModel) -> None:
        super().__init__()
        self.numpy_model = model  # Its frozen stem computes the features, on the CPU.
        for name, array in model.tensors.items():
            if name.startswith("stem.action."):
                self.register_buffer(_get_attribute_name(name), torch.tensor(array, dtype=torch.float64))
            elif not name.startswith("stem."):
                parameter = nn.Parameter(torch.tensor(array, dtype=torch.float64))
                self.register_parameter(_get_attribute_name(name), parameter)

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> "TorchWorldModel":
        """Read a safetensors file from `coframe model export`."""
        return cls(WorldModel.load(path))

    def _create_arithmetic(self) -> ExportArithmetic:
        return ExportArithmetic(_TorchBackend(self), self.numpy_model.tensors, self.numpy_model.metadata["activation"])

    def _convert_values(self, values: Tensor) -> Tensor:
        reference = next(self.parameters())
        return torch.as_tensor(values, dtype=reference.dtype, device=reference.device)

    def _convert_vectors(self, name: str, values: Tensor, width: int) -> Tensor:
        if (tensor := self._convert_values(values)).shape[-1:] != (width,):
            raise ShapeError(f"{name} has shape {tuple(tensor.shape)}, expected {(*tensor.shape[:-1], width)}")
        return tensor

    def compute_features(self, frames: Tensor | Sequence[Tensor], states: Tensor | None = None) -> Tensor:
        cameras = frames if isinstance(frames, Sequence) else [frames]
        arrays = [torch.as_tensor(camera).numpy(force=True) for camera in cameras]
        state_array = None if states is None else torch.as_tensor(states).numpy(force=True)
        return self._convert_values(torch.from_numpy(self.numpy_model.compute_features(arrays, state_array)))

    def encode_frames(self, frames: Tensor | Sequence[Tensor], states: Tensor | None = None) -> Tensor:
        return self.encode_features(self.compute_features(frames, states))

    def encode_features(self, features: Tensor) -> Tensor:
        values = self._convert_vectors("features", features, len(self.numpy_model.tensors["stem.frame.bias"]))
        return self._create_arithmetic().run_layers("encoder", values)

    def decode_latents(self, latents: Tensor) -> Tensor:
        values = self._convert_vectors("latents", latents, self.numpy_model.latent_width)
        return self._create_arithmetic().run_layers("decoder", values)

    def predict_step(self, latents: Tensor, actions: Tensor) -> Tensor:
        current = self._convert_vectors("latents", latents, self.numpy_model.latent_width)
        values = self._convert_vectors("actions", actions, self.numpy_model.action_width)
        if not _is_capturing():
            _FiniteActionCheck.apply(_TorchBackend(self).mask_columns(values.detach(), "stem.action.scale"))
        return self._create_arithmetic().predict_step(current, values)

    def predict_rollout(self, latents: Tensor, actions: Tensor) -> Tensor:
        if (sequence := self._convert_values(actions)).ndim < 2 or sequence.shape[-2] == 0:
            expected = f"(..., steps, {self.numpy_model.action_width})"
            raise ShapeError(f"actions have shape {tuple(sequence.shape)}, expected {expected}")
        predictions = []
        for step_actions in sequence.unbind(-2):
            predictions.append(latents := self.predict_step(latents, step_actions))
        return torch.stack(predictions, -2)

    forward = predict_step
