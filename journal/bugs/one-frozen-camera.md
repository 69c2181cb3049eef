# A moving camera hid a frozen one

**Found by:** a model testing the fixes to the site, after another tester's lead.

**How it showed.** In a pool with two cameras, a default site whose second camera repeated one frame submitted. Its payload had a cosine of 0.96 with that frame's features, against a median of 0.63 for the episode's frames, and the best match was the adjacent frame. With a moving camera the cosine was 0.52.

**Cause.** The variety check compared features, and the stem mixes all cameras into each feature.

**Fix.** With several cameras, each buffered frame keeps a 16 x 16 gray thumbnail for each camera, and each camera needs 16 distinct ones. The tolerance is in gray levels, because the public episodes have no pixels. A frame of one uniform color is not counted: it is a placeholder, and has no scene. [The first version](camera-variety-thresholds.md) had two faults.

**Test.** `tests/logs/test_camera_variety.py`

**Cost.** 256 bytes for each camera and buffered frame. A site declines if one of its cameras sees almost no motion.
