# Mixed recordings were read with another camera or action

**IDs:** first-pass clients 1, 2, 11. **Found by:** a model testing the clients and connectors.

**How it showed.** Bags with two cameras were read with the first, `/rear/image_raw` matched the pool's `/camera/color/image_raw`, and joint states in a `.db3` bag were read as commands.

**Cause.** Keys were compared only within one container format, `camera` was set without indexing again, and cameras matched by their last part.

**Fix.** All bags are one family. A new `camera` indexes again. Generic parts do not match, and each inexact match is printed. A minority of ambiguous recordings is left out and no longer fails the tree.

**Test.** `tests/logs/test_mixed_logs.py::test_each_recording_is_read_with_the_camera_of_the_pool`

**Cost.** Bags of two containers with different topics need `camera` or `action`.
