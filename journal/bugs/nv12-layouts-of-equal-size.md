# NV12 layouts of equal size were confused

**Found by:** a model testing the fix for [padded images](unaligned-image-padding.md).

**How it showed.** Of 848 padded layouts of a real frame, 15 had wrong colors and 3 were refused. For example, planes of 720 and 384 rows were read as 736 and 368.

**Cause.** Only the number of rows selected the layout.

**Fix.** No color has U = V = 0, so a layout with such a row in its chroma plane is excluded. All 848 are right. A second fix prefers the layouts in which each plane's padding has equal rows, as a constant or a repeated last row gives. Of 169 layouts of a real frame with either padding, 13 were wrong and 20 refused; now all are right. With black bars above and below, 3 are wrong and 7 refused.

**Open.** If the padding holds other pixels, or the image's first and last chroma rows are uniform too, the bytes are a valid image in both layouts. The chroma plane is then the last third, as NV12 defines it, and another layout is misread: 13 of the 169 with random padding. A [later rule](nv12-gray-image-passes-for-padding.md) locates the planes of most natural images.

**Test.** `tests/logs/test_bag_faults.py::test_zero_padding_selects_among_nv12_layouts_of_equal_size`, and `tests/logs/test_undetectable_faults.py::test_nv12_planes_with_nonzero_padding_are_located`, whose case `stale_pixels` is expected to fail, as is `test_padded_nv12_image_with_uniform_bars_has_its_colors`

**Cost.** One pass over a padded frame's chroma plane for each layout.
