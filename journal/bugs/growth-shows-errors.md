# A healthy growth or restart raised a red alarm

IDs: dashboard 1, and the second item of 8. Found by a model that tried the dashboard in a browser.

**How it showed.** During `pool add-node`, the overview showed "1 of 5 nodes answered, with 0 pieces", unreachable and slow nodes, and advice to replace one.
A node that had just restarted was "slow ... Check its disk, link and CPU".

**Cause.** The change restarts all workers, each node at its own time. The status took that for failures, and a check kept its error until its round was checked again. Every notice was red.

**Fix.** Maintenance drops the errors of incomplete checks once every node answers. While a change is pending and the workers are less than 60 s old, a silent node is `restarting`, and storage errors are held back;
lost blobs never are, and the margin is 0 while a node is silent. A slow node is `starting` in its first 60 s, which its core worker reports. Progress is orange.

**Tests.** `tests/administration/test_dashboard_growth.py` reloads the overview in Chromium during a growth from 3 to 5 nodes. Also `test_only_a_restart_excuses_a_slow_or_silent_node` in `test_dashboard_statements.py`, and
`test_error_from_absent_nodes_ends_when_they_answer` in `tests/storage/blobs/test_margin.py`. `test_dashboard_history.py` shows a restarted node in Chromium.

**Cost.** A real fault in that minute is named up to 60 s later. One new control endpoint, whose absence in earlier releases reads as "not starting".
