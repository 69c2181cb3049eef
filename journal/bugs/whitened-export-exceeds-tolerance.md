# With `whitening`, the export exceeded the stated tolerance

**IDs:** clients-e 6. **Found by:** a model testing the clients.

**How it showed.** Latents were 0.0124 from the integer model's after five steps, against 0.01. A default model with `hidden_width = 64` reached 0.010.

**Cause.** The fix in `bug-deep-export-exceeds-tolerance.md` rounded only beyond the presets' depths, but the error also depends on the weights.

**Fix.** `WorldModel` always sums in float64 and rounds as the integer model does. A test for `whitening` would have missed the narrow model and existing files, which do not name their loss terms.

**Test.** `tests/model/test_export.py::test_model_of_any_depth_equals_the_integer_model`

**Cost.** A second copy of the weights, in float64. On one core of a loaded machine, 100 rollouts of five steps took 3.1 ms instead of 1.3 ms with `small`, and 208 ms instead of 169 ms with `full` (best of seven).
