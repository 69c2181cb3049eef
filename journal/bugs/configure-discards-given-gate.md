# A recipe change replaced a gate that the same command gave

**IDs:** configurations 7, pilot 10. **Found by:** a model testing configurations, and another following the manual.

**How it showed.** A residual limit of 0.1 became 1.235, because it had been 0.1 before.

**Cause.** The recalibration inferred the given keys from the values that differed.

**Fix.** It gets the given keys. A saved copy of the configuration, which repeats every gate, still counts only with its edited values.

**Test.** `tests/administration/test_recipe_change.py::test_recipe_change_keeps_a_given_gate_that_has_its_present_value`

**Cost.** None.
