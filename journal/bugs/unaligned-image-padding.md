# Some padded images still had wrong pixels

**Found by:** a model testing the fixes to the log readers.

**How it showed.** An image with 4 or 8 surplus rows, or with a padded height and too small a `step`, was sheared. NV12 with only one padded plane had wrong colors, where 0.3.0 had refused a padded chroma plane. A rotated JPEG with an invalid EXIF tag was unreadable.

**Cause.** A size that is divisible by the height excluded other strides, unless the height had a usual alignment. The chroma plane was always taken to start at two thirds. Pillow serializes all tags after it rotates an image.

**Fix.** Every aligned stride that divides the size is a candidate. The NV12 planes must fit exactly one pair of aligned heights, or the frame is unreadable. The tags are not serialized.

**Test.** `tests/logs/test_bag_faults.py::test_padded_image_is_not_sheared`, `tests/logs/test_bag_faults.py::test_nv12_planes_can_be_padded_separately`, `tests/logs/test_bag_faults.py::test_exif_orientation_is_applied_despite_an_invalid_tag`

**Cost.** A padded frame is compared in more layouts.
