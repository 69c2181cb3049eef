# `pool explain` did not say which gate had damped a delta

**ID:** a lead of the pilot of 0.5.0. **Found by:** a model that ran a pilot from the manual.

**How it showed.** An honest first delta had a weight of 0.016, for a shrinkage of 0.051 against a full-weight limit of 0.017. No column shows the shrinkage, and the message only told the site to check its logs.

**Cause.** The message was built from the verdict alone, which has no limits.

**Fix.** It names the gate that gave the lowest weight, with the value and that round's limit. The gates and `explain` share `list_gated_values`.

**Test.** `tests/administration/test_explanation_causes.py::test_damped_delta_names_its_gate`

**Cost.** None. The damping itself is unchanged: [two attempts](../learning-attempts.md#unusual-sites) were not adopted.
