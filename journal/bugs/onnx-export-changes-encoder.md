# An ONNX export was invalid or wrong for some pretrained encoders

**ID:** `dependencies 7` of 0.5.0. **Found by:** a model testing the dependencies.

**How it showed.** `model export` exited with 0. ONNX Runtime refused the file, failed in each run, or gave latents that differed by 4.1.

| The encoder has | Cause | Fix |
|---|---|---|
| A subgraph that reads an outer initializer | `onnx.compose` does not rename that use | Our own renaming of every name |
| A sparse initializer | It was not copied | It becomes dense |
| A downsampling `Resize` of set 10 | The converter rounds indices down, and ONNX Runtime up | `nearest_mode = "ceil"` |
| An `If` that yields the output | ONNX Runtime's constant folding loses it. My first guess, the removal of a redundant `Cast`, was wrong. | A copy after it |
| `LayerNormalization` below set 17 | The converter has no adapter | It bypasses the converter |
| `MeanVarianceNormalization` of set 9 | `Scan` could not infer its output's shape | The shape is declared |

The common cause was that nothing ran the result. Each export now compares the encoder's subgraph with the pool's encoder, in the isolated process, and refuses a difference.
A nearest `Resize` of set 10 that shrinks one axis and enlarges another is refused that way.

**Tests.** In `tests/model/test_robot_exports.py`: `test_onnx_file_contains_an_unusual_encoder` and `test_encoder_that_the_conversion_changes_is_not_exported`

**Cost.** Two child processes for the first export of a process. The ONNX export of a pool with an encoder needs `onnxruntime`.
