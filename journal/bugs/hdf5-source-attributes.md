# Linked HDF5 images lost their action offset, and nested sources were not checked

**Found by:** a model testing the fix for [linked images](hdf5-linked-images.md).

**How it showed.** LIBERO images behind a dataset link or a virtual dataset were paired with the previous action, and lost their frame rate. A second camera got the first one's row order. A virtual dataset over two row orders was half upside down, and one whose source was a virtual dataset with an absent file gave black frames.

**Cause.** Only the row order came from the source, for the first camera alone, and sources were followed one level deep.

**Fix.** Each camera takes all attributes from the files that store its pixels, at any depth. If those disagree, the episode is left out.

**Test.** `tests/logs/test_hdf5_links.py::test_linked_libero_images_have_the_action_offset_and_frame_rate_of_their_own_file` and the two tests after it

**Cost.** Indexing opens the source files of each camera.
