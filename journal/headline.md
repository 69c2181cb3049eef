# 400 sites across three regions

## The question for separate machines

With 400 `full` sites on uneven links, 30% stragglers and a round every 180 s, is `overhead_s` at most 12 when the busiest region is lost at peak upload? If not, what limits it?

One machine cannot answer this. 400 sites of 500 steps need 36,000 core-seconds and about 1.2 TB of memory in each round. Even with 4 steps, the sites, five nodes and the packet router
would compete for 32 cores, where the nodes alone should have 40. A scaled-down run has a ninth of the bytes, so it cannot saturate the links, which is what the loss of a region is expected to do.

The faults are first run with 40 steps, which needs a fifth of the machines. Only the headline itself uses 500.
