# An encoder had no limit on its memory or time

**IDs:** model 19. **Found by:** a model listing what the journal and the manual admit.

**How it showed.** The administrator's ONNX graph ran in each site's process, where it could take all memory or never return.

**Cause.** Static shapes miss sizes that depend on the data, and ONNX Runtime stops only between operators, so no check of the graph bounds it.

**Fix.** A site runs the encoder in one child process (`site/encoder_process.py`), under `RLIMIT_DATA` and a timeout. The limit is half of the available memory, and at least 2 GiB. Loading embeds one frame, so `site join` refuses a graph that always exceeds a limit. After a timeout or a crash, the next call starts a new process. `pool init` and the Python API still run the graph in their own process. The entry's other parts are stated limits of the trust in the administrator.

**Test.** `tests/logs/test_encoder.py`: `test_site_refuses_an_encoder_above_its_memory_limit`, `test_encoder_process_that_hangs_or_crashes_is_replaced`

**Cost.** One process with its own copy of the model, and a copy of each frame. An encoder that needs more than the limit no longer runs. No GPU provider was run under the limit.
