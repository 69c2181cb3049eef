# The check of each camera declined a wide view, and passed a frozen camera that was sometimes black

**Found by:** a model testing the fixes to the site. No release had this check.

**How it showed.** A site whose second camera showed real video in a sixth of its width and height, before a static room, declined with 6 distinct frames. Release 0.3.0 accepted it. A site whose second camera was black in one episode of four, and frozen in the others, submitted.

**Cause.** Thumbnails of 8 x 8 averaged a small robot away, and their distance was a sum over the cells, whose radius had to cover the noise of all of them. A camera was exempt as a placeholder once 20% of its frames were uniform.

**Fix.** Thumbnails are 16 x 16, and equal if no cell differs by more than 4 levels. Uniform frames are left out of the count, and only a camera with over 80% of them is exempt.

| Effective count, 600 frames of 48 x 64 | 8 x 8, sum | 16 x 16, sum | **16 x 16, maximum** |
|---|---|---|---|
| Motion in 1/6, 1/8, 1/12 of each side | 7, 4, 1 | 33, 12, 2 | 100, 43, 7 |
| One frame with noise of 4, 6, 8 levels | 2, 200, 600 | 600, 600, 600 | 1, 2, 300 |

**Open:** a camera with almost no motion declines a site that 0.3.0 accepted. At the default stem's 16 x 16 its frames differ by no more than a frozen camera's noise, so any tolerance that passes it also passes that camera, whose frame a delta discloses.

**Test.** `tests/logs/test_camera_variety.py`

**Cost.** 256 bytes in place of 64 for each camera and buffered frame. A camera with still less motion is declined, and strong noise passes for motion.
