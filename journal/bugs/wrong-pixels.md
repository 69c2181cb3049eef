# Four layouts gave wrong pixels

**IDs:** logs 7, 8, 9, 10. **Found by:** a model that tried public bug reports.

**How it showed.** Single-channel video was green, a padded height sheared the frame, a display matrix was ignored, and standard JPEG in an ALOHA file had red and blue swapped.

**Cause.** Each reader ignored a part of the format: the encoding's third part, `step`, the matrix, and `swap_red_blue`.

**Fix.** All four are used, and so is EXIF orientation. If a buffer's size fits both padded rows and a padded height, the layout with the more similar rows is taken. An ALOHA file does not store its channel order, so the default stays that of ALOHA's recorder. An option without an effect is noted.

**Test.** `tests/logs/test_bag_faults.py::test_padded_image_is_not_sheared`

**Cost.** An ALOHA site that has `swap_red_blue = false` now gets the other order.
