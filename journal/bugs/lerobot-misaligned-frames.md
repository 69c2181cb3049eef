# LeRobot rows were paired with other frames

**IDs:** logs 4, logs 15. **Found by:** a model that tried public bug reports.

**How it showed.** With rows that start at one period, a video that starts late, or two clock rates, a site trained on frames one or more rows off. Only the clips that found no frame were skipped.

**Cause.** The rows' times were taken for the video's, one clip at a time.

**Fix.** `lerobot_alignment.py` assigns every row a frame while indexing: by position if the counts are equal, and otherwise by time if all rows fit. Any other episode is left out whole. A first version still read a 60 fps video by time when one of its episodes had invalid metadata; the property test found that.

**Test.** `tests/logs/test_lerobot_alignment.py::test_each_row_gets_its_frame_despite_another_clock`

**Cost.** Indexing opens each video, and reads it whole if its header shows no constant rate. An episode whose video lacks a frame no longer gives its other clips.
