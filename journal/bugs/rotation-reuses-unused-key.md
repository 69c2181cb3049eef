# A key change activated a key that an earlier copy of the directory held

- **ID:** clients-h 2. **Found by** a model testing the clients.
- **How it showed:** after a repeated `site join`, a copy of the directory kept its access through `rotate-key` and `enroll --reissue`, and could lock the owner out.
- **Cause:** the repeated join, like a failed rotation, left a key in `credentials.next.json`, and the next key change used it whatever its age.
- **Fix:** a repeated join deletes the key that it made. A key change that finds an earlier key completes with it, because the pool may still receive it, and then rotates to a new one.
- **Test:** `tests/site/test_enrollment.py`.
- **Cost:** the repetition of an interrupted key change can make two rotations.
