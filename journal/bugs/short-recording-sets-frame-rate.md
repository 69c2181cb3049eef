# One short recording set a site's frame rate

- **ID:** clients-h 3. **Found by** a model testing the clients.
- **How it showed:** beside one bag of 4,000 frames at 10 fps, 30 frames at 7 fps stopped the site. At 5 fps they changed its exports' `frame_stride` from 2 to 1.
- **Cause:** the logs' frame period was the median over the episodes, whatever their lengths.
- **Fix:** it is the median over the frames.
- **Test:** `tests/logs/test_bags.py`.
- **Cost:** logs with several frame rates can get another rate than in 0.3.0, and their exports another `frame_stride`.
