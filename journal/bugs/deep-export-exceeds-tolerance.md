# A deep model's export exceeded the stated tolerance

**IDs:** configurations 8. **Found by:** a model testing configurations.

**How it showed.** Latents were 0.013 from the integer model's, against 0.01.

**Cause.** Rounding errors add up over the layers.

**Fix.** Beyond the presets' depths, `WorldModel` rounds as the integer model does, and equals it. It sums in float64, because one flipped rounding spreads through all later layers.

**Test.** `tests/model/test_export.py::test_model_of_any_depth_equals_the_integer_model`

**Cost.** Such models run in float64, with a second copy of the weights. The slowdown was not measured.
