# `TorchWorldModel` could no longer be exported or compiled as one graph

**Found by:** a model testing [the check of its arguments](torch-module-accepts-wrong-actions.md). No release had it.

**How it showed.** `torch.export.export`, `torch.compile(fullgraph=True)` and saving a `torch.jit.trace` raised errors. All three had worked.

**Cause.** The check for NaN branches on a tensor's values, in a Python function.

**Fix.** While a graph is recorded, the module checks only widths and axes, and broadcasts with PyTorch, so that a batch size stays symbolic.

**Test.** `tests/model/test_robot_exports.py::test_torch_module_can_be_captured_as_a_graph`

**Cost.** A graph returns NaN for NaN actions, and raises no error for them or for infinite ones.
