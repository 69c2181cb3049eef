# An encoder has no limit on its memory or time

**IDs:** model 19. **Found by:** a model listing what the journal and the manual admit. **Status:** open.

The administrator's ONNX graph runs in each site's process. A graph with a tensor of a terabyte loads.

No fix was attempted. Static shapes miss sizes that depend on the data, and ONNX Runtime stops only between operators, so the encoder needs its own process under `RLIMIT_DATA` and a timeout. The entry's other parts are stated limits of the trust in the administrator.

**Test, expected to fail.** `tests/logs/test_encoder.py::test_encoder_with_a_tensor_of_a_terabyte_is_refused_before_it_runs`
