# Slow regions and 1,000 sites on separate machines

## The questions

1. With 400 `full` sites, does a slow, flapping or half-connected region still cost more than a lost one?
2. With 1,000 sites and a lost region, what does the standby wait for, and how far is `overhead_s` from its limit?
3. On the same machines and in turn, is the new closing faster than the old one? And where does the time go at full size afterwards?

One machine cannot answer these: the nodes alone need 40 cores, and fewer sites do not saturate the links.
Five nodes and 15 client machines of 8 cores answer all but the last part, which needs the 135 client machines of [the first table](where-the-time-goes.md).
