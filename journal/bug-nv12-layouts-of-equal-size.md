# NV12 layouts of equal size were confused

**Found by:** a model testing the fix for [padded images](bug-unaligned-image-padding.md).

**How it showed.** Of 848 padded layouts of a real frame, 15 had wrong colors and 3 were refused. For example, planes of 720 and 384 rows were read as 736 and 368.

**Cause.** Only the number of rows selected the layout.

**Fix.** No color has U = V = 0, so a layout with such a row in its chroma plane is excluded. All 848 are right. If the padding is not zero, the message does not tell such layouts apart, and the chroma plane is the last third, as NV12 defines it. Another layout is then misread: `tests/logs/test_undetectable_faults.py::test_nv12_planes_with_nonzero_padding_are_located` is expected to fail.

**Test.** `tests/logs/test_bag_faults.py::test_zero_padding_selects_among_nv12_layouts_of_equal_size`

**Cost.** One pass over a padded frame's chroma plane for each layout.
