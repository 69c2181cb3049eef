# `site disclosure` wrote a sample with the previous round's settings

**IDs:** clients-g 10. **Found by:** a model testing the clients.

**How it showed.** After `configure --set recipe.delta_encoding=exact`, the table described an exact payload, but `--output-directory` received a compact one.

**Cause.** The report used the open or next round's configuration, and the sample the newest round's.

**Fix.** Both select the configuration in the same way. Between rounds, the sample trains from the head.

**Test.** `tests/site/test_inspection.py::test_sample_has_the_settings_of_the_open_or_next_round`

**Cost.** After an upgrade that changes the model, the sample is refused until a round has opened.
