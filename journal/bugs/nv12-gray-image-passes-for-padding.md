# A gray NV12 image from a decoder got false colors

**Found by:** a model testing the fix for [NV12 layouts of equal size](nv12-layouts-of-equal-size.md), which caused it. No release had it.

**How it showed.** A real gray frame of 720 rows was coded in H.264 with 736 rows, and logged as the decoder returned it. In `data preview`, its channels differed by up to 182. Release 0.3.0 gave 0.

**Cause.** A decoder's padding has compression noise, so the true layout of 736 and 368 rows did not have uniform padding. The layout of 720 and 384 rows did, because all chroma rows of a gray image are equal.

**Fix.** A layout also remains if the row difference at the start of its chroma plane exceeds 4 times the largest within the plane. The table has 13,896 images: 2 real frames at 16 heights, in each aligned layout, with 6 edits of the scene and 6 kinds of padding.

| Layouts that remain | Wrong | Refused |
|---|---|---|
| All without a zero chroma row | 704 | 1,320 |
| With uniform padding | 574 | 912 |
| With uniform padding or such a boundary (kept) | 123 | 376 |
| With such a boundary, or else with uniform padding | 101 | 148 |

**Failed fix.** The last rule misread 10 images with black bars and padding of 128, which all other rules read.

**Test.** `tests/logs/test_bag_faults.py::test_plane_boundary_selects_among_nv12_layouts_with_nonuniform_padding`

**Cost.** One more pass over the chroma plane for each of several layouts. 30 images that one of the first two rules read are wrong or refused; 25 of them are gray but for a colored banner of 32 rows.
