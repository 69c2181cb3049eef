# A repeated `pool configure FILE` restored the old gates

**IDs:** operator-c 3. **Found by:** a model testing the operator's tools. Its report was lost, so the trigger below was found again from a one-line summary.

**How it showed.** A saved configuration with an edited `local_steps` was applied, killed after its write, and applied again. The pool then had the new recipe with the old recipe's gates.

**Cause.** A saved file's gate counts as edited if it differs from the pool's. After the first run's calibration all of them differ, and the recipe no longer does.

**Fix.** Before its write, the command records in the credentials directory which of the file's values the calibration replaces. It ignores those in a saved file that has most of them, unless the file also returns to their recipe, and names them.

**Test.** `tests/administration/test_recipe_change.py::test_saved_file_never_restores_the_gates_of_an_earlier_recipe`.

**Cost.** Changing the recipe through a saved file needs a writable credentials directory. Other credentials do not have the record.
