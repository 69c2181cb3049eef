# A download timed out in the node's queue

**IDs:** clients-e 5. **Found by:** a model testing the clients.

**How it showed.** At 20 Mbit/s, an auditor's replay of 12 deltas of 17 MB failed after 40 s with `the connection carried no byte`, and so did `pool export`. `pool backup` downloads in the same way.

**Cause.** A command opens up to 60 downloads, and an API worker serves a role 2 large ones. The others got no byte, were abandoned twice, and exceeded the retry timeout of 15 s. Only a download's own progress restarted that timeout.

**Fix.** The node sends `102 Processing` while a download waits for its permit, and the client waits for as long as those arrive. The permit's holder gets none, so a node that hangs still times out. Behind a reverse proxy, or on a node of 0.3.0, no interim reply arrives, so the progress of any of the command's downloads also restarts the timeout. A replay's worker processes share that time through a memory file.

**Second fix.** Behind a reverse proxy, a command still gave up if only another member's downloads filled the queue. A download now names a queue timeout, 3 s by default, in a header that proxies forward. A node that cannot send interim replies answers `202 Accepted` after that long, and the client repeats the request. That neither counts as a failure nor restarts the retry timeout, so a node whose reads hang still times out. It is no refusal, since a proxy may take 503 or 429 for a failed node.
With nginx 1.31 in front of the download handler and the queue full for 70 s, the client gave up after 31 s before, and now gets the blob.

**Test.** `tests/site/test_transport.py::test_download_does_not_time_out_while_another_advances`, `::test_download_waits_for_as_long_as_the_node_sends_interim_replies`, `tests/node/test_interim_replies.py::test_queued_download_gets_interim_replies` and `::test_download_behind_a_reverse_proxy_outlasts_a_full_queue`.

**Cost.** A queued download stays on its node, even if another is idle. Behind a proxy it loses its position every 3 s, so it waits for as long as direct clients keep the queue longer than that.

**Programs of 0.3.0** (`known 53` of 0.5.0). A node of 0.3.0 sends neither reply, and its client asks for no queue timeout. Since 0.5.0, no program talks to those. Every supported node sends one of the two replies, so a silent node does hang, and the timeout is right.
The expected failure, whose mock was such a silent node, is deleted. Nothing else changed.
