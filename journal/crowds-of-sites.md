# A pool under the probes of its own sites

## The question for separate machines

Does a restarted pool resume under 1,000 daemons of the new release and of 0.5.0, and at which number of sites does it fail?
Four shared cores cannot answer this: the sites take half of them, and leave each API worker a third of a core. Each run needs one machine of 8 cores.
