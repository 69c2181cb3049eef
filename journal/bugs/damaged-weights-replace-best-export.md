# One damaged bit let a worse revision replace the best export

`fourth clients 6`. **Found by:** a model testing the clients.

**How it showed.** With `export_revision = "improving"` and a flipped bit in `.coframe-exported-weights.bin`, the export went from revision 4 to the worse revision 5, which became the baseline.

**Cause.** Weights that did not match the chain counted as no earlier choice.

**Fix.** The site downloads the revision that the file names. If the pool no longer has it, the exports stay, and a notice names the file to delete.

**Test.** `tests/site/test_export_selection.py::test_improving_export_downloads_its_damaged_weights_again`

**Cost.** One download. After a discontinuity, the baseline is the new chain's revision of that number. Damage to the number itself, 8 bytes of the file, still loses the baseline.
