# Where the time goes

## The question for separate machines

With 400 `full` sites of 500 steps that load the nodes as daemons do, and five nodes in three regions: how far is a round from its limit, healthy and with the busiest region lost at peak? What do the sites and the nodes wait for?

One machine cannot answer this. The training needs 36,000 core-seconds within the deadline of 125 s, and the nodes alone need 40 cores. A run of 40 steps on 20 machines rehearses the scripts first.
