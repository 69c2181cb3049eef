# Unsupported representations were reported as absent, or by an exception

**Found by:** a model trying public bug reports (public-reports 8, 9 and 11 of 0.5.0).

**How it showed.** Float or gray HDF5 frames gave `has no camera`, an absent HDF5 filter an `OSError` about a directory, LeRobot images by path an `UnidentifiedImageError`, and an `fps` attribute of shape (1,) a `TypeError`.

**Cause.** The readers assumed one representation, and checked none.

**Fix.** Each error names the dataset or the column, what it holds, and the remedy. The attribute is read.

**Test.** `tests/logs/test_representations.py::test_unsupported_hdf5_frames_are_named`, `::test_absent_hdf5_filter_is_named` and `::test_unsupported_parquet_column_is_named`

**Cost.** None.
