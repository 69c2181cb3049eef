# A download timed out in the node's queue

**IDs:** clients-e 5. **Found by:** a model testing the clients.

**How it showed.** At 20 Mbit/s, an auditor's replay of 12 deltas of 17 MB failed after 40 s with `the connection carried no byte`, and so did `pool export`. `pool backup` downloads in the same way.

**Cause.** A command opens up to 60 downloads, and an API worker serves a role 2 large ones. The others got no byte, were abandoned twice, and exceeded the retry timeout of 15 s. Only a download's own progress restarted that timeout.

**Fix.** The node sends `102 Processing` while a download waits for its permit, and the client waits for as long as those arrive. The permit's holder gets none, so a node that hangs still times out. Behind a reverse proxy, or on a node of 0.3.0, no interim reply arrives, so the progress of any of the command's downloads also restarts the timeout. A replay's worker processes share that time through a memory file.

**Test.** `tests/site/test_transport.py::test_download_does_not_time_out_while_another_advances`, `::test_download_waits_for_as_long_as_the_node_sends_interim_replies`, `tests/node/test_interim_replies.py::test_queued_download_gets_interim_replies`

**Cost.** A queued download stays on its node, even if another is idle. Without interim replies, a command still gives up if only another member's downloads fill the queue.

**Still open.** That applies behind a reverse proxy, on a node of 0.3.0, and to a client of 0.2.0, which does not name the header in `Connection`. Such a client cannot tell the queue from a hung node. A refusal after a bounded wait would cost it its position in the queue, and was not tried. The expected failure is `tests/site/test_transport.py::test_download_waits_in_a_queue_that_sends_no_interim_replies`.
