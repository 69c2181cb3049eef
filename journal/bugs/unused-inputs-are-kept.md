# A site kept a camera or action topic that it had never trained on

- **ID:** clients-z 2. **Found by** a model testing [the fix that keeps them](new-recordings-change-inputs.md).
- **How it showed:** one test episode from a webcam excluded 12 later episodes with the pool's camera, and the site declined every round. No release had this bug.
- **Cause:** every episode with a stored side counted as used, also at a site that had too few transitions to train.
- **Fix:** until a site's first commitment, inputs that reach `min_transition_count` replace stored ones that do not.
- **Failed fix:** the same rule for every site. A model testing it removed half of a trained site's logs for one start, and the site then kept another camera for good.
- **Test:** `tests/logs/test_column_identity.py`. The earlier fix had weakened the camera test; a second reader added the case that it lost.
- **Cost:** a site that took a wrong topic under 0.3.0, and has enough transitions of it, keeps that topic until `action` is set. The changelog says so.
