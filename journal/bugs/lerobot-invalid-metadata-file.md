# One invalid metadata entry refused a data set

**IDs:** logs 11. **Found by:** a model that tried public bug reports.

**How it showed.** A parquet file without a footer, a null index, a `._` file or a cut line made every episode unreadable.

**Cause.** The listing raised out of its generator.

**Fix.** Each file, row and feature is parsed alone, and a failure is a finding.

**Test.** `tests/logs/test_lerobot_alignment.py::test_invalid_metadata_costs_only_its_episodes`

**Cost.** None.
