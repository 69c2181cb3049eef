# `TorchWorldModel` predicted from actions of the wrong width, or with NaN

**Found by:** a model reading the code. The test reproduced it.

**How it showed.** Actions of width 1 were broadcast to all columns, and gave a prediction. `WorldModel` raises `ShapeError` for them, and for NaN and infinity.

**Cause.** The two classes share their arithmetic, but the checks were only in `WorldModel`.

**Fix.** The module checks the same widths, axes and values, with the same messages.

**Test.** `tests/model/test_robot_exports.py::test_torch_module_refuses_the_arguments_that_the_python_api_refuses`

**Cost.** Each step reads one Boolean from the device. A plain branch on it broke `torch.vmap`, so the check has a batching rule. It also [broke graph capture](torch-check-breaks-graph-capture.md).
