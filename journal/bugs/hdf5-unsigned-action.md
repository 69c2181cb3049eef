# Unsigned and Boolean HDF5 datasets could not be an action or state

**IDs:** a lead of connectors-d. **Found by:** a model testing the clients and connectors.

**How it showed.** `data inspect` said that an ALOHA file with a uint8 `action` "has no action". If another key had that word, it was read instead.

**Cause.** Only signed integer and floating-point datasets were listed.

**Fix.** Unsigned and Boolean ones are listed too. They are the default action only as `action`, `actions` or `base_action`, so that a mask does not make the default ambiguous.

**Test.** `tests/logs/test_recording_selection.py::test_unsigned_action_is_not_replaced_by_another_key`

**Cost.** None measured.
