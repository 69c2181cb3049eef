# The release on separate machines

## The questions

They were written before the runs. One machine cannot answer either: five nodes alone need 40 cores, and [4,000 sites' own event loops lag there](crowds-of-sites.md#a-round-of-4000-sites).

1. [The last table](closing-at-full-size.md) predates the round copies, the owed answers and the regions' keys. Do 400 `full` sites across three regions still publish and replay with them, and what do they cost a round?
2. Two of 4,000 honest sites timed out when a node was killed, and that run ended before the round that would have removed their offenses. Does an honest site keep one?
