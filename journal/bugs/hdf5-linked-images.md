# Linked HDF5 images were upside down or black

**Found by:** a model testing the fixes to the log readers.

**How it showed.** Images in OpenGL's row order were upside down if a link below the episode, or a virtual dataset, led to them. A virtual dataset gave black frames for rows beyond the end of its source, and between the rows of a strided mapping.

**Cause.** Only the file of the episode's group supplied attributes. A mapping was judged by its bounds in the virtual dataset alone.

**Fix.** The files that hold the first camera's images supply the row order. Each block of a mapping counts by itself, and its source must have the selected rows.

**Test.** `tests/logs/test_hdf5_links.py::test_linked_images_have_the_row_order_of_their_own_file`, `tests/logs/test_hdf5_links.py::test_virtual_dataset_with_a_short_source_or_skipped_rows_is_left_out`

**Cost.** Indexing opens each linked file of images again.
