# After a shrink, sites confirmed addresses that they did not use

**Found by:** a model testing the fixes to the node changes. No release had it.

**How it showed.** A paused pool shrank from 5 to 3 nodes, and each of the 3 moved to a new host. Every change was accepted, the running sites tried only the 5 old addresses, and no round published.

**Cause.** [The poll for addresses](sites-miss-new-addresses.md) saved and confirmed every list, but the running client ignored one that was shorter than its own. It also ignored a list that it could not save.

**Fix.** The client adopts every list, before it is saved. A request that is on a removed node fails over as usual.

**Test.** `tests/site/test_node_addresses.py`

**Cost.** None.
