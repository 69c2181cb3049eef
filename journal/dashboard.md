# The dashboard and the metrics

## A credential for browsers and Prometheus

Members sign every request with Ed25519, which neither a browser nor Prometheus can do. Nothing but the health checks may
answer without credentials, so there cannot be a public login page either.

| Option | Verdict |
|---|---|
| A password or random token in etcd | A second kind of secret to store, replicate, back up and revoke. |
| Client certificates | The authority's key would have to be at hand for every new viewer, and revocation needs a list. |
| A token in a link that sets a cookie | The token stays in the browser's history, and cookies are shared between the ports of a host. |
| A token that the member signs, sent as a Bearer token or a Basic password (chosen) | Nodes store nothing, any node accepts it, and it ends with the member's key. The browser supplies the login prompt. |

The cost is that one token cannot be revoked alone. The example Prometheus configuration therefore uses an auditor of its own.

## Pages without scripts

Site names come from people whom the administrator does not trust. Pages are rendered on the server with automatic escaping,
charts are inline SVG, and the content security policy allows no script and no request. A missed escape then cannot run code.
The overview reloads every 10 s in place of live updates.

## The round index

A site's history over 1,000 rounds is spread over 1,000 reports of 1,000 verdicts each. Reading and indexing them all took
111 s (20 s of that in deliberate pauses), so no page can do it. Each node keeps a SQLite cache of the last 2,000 rounds.

Rows are keyed by round and then by site. Adding or evicting a round then touches adjacent pages, and a site's history is one
lookup for each round. The opposite order would scatter each round over one page for every site. Triggers keep the totals by
site. One API worker fills the cache every 10 s, not at publication, when the workers are serving the new revision.

The last section has the load times for 1,000 sites and 1,000 revisions. In three earlier runs, other jobs competed for all cores
instead of 20 of the 32: the round page's medians were 0.73 to 0.87 s, its worst loads 0.86, 1.14 and 1.20 s, and one first visit took 1.9 s. With 8,000 sites,
near the limit of a pool, the two pages that list every site take 2.7 and 3.2 s, and the overview 0.54 s. We did not add paging,
because the browser's own search is more useful on one long table.

A wrong guess: we first gave other nodes 0.5 s to report their health, so that a paused node could not slow a page. On an
overloaded test machine, a metrics test then saw a running node reported as unavailable. The timeout is now twice that of the
heartbeats. A false alarm under load is worse than a slow page during a fault.

## Metrics from several processes

A node has several API workers on one port, and a scrape reaches any of them. Values about the pool are read from replicated
state at each scrape, so they agree by construction, and survive restarts. Only the request counters belong to a process.

| Option | Verdict |
|---|---|
| Each worker reports its own counters | Successive scrapes see different workers, so counters jump and fall. |
| Workers write snapshots, and the scraped one adds its live values | A total can fall when the next scrape reads that worker's older snapshot. |
| prometheus-client's multiprocess mode | Configured by an environment variable before import. Its files are sparse mappings, so on a full disk a request could end the worker with SIGBUS. |
| One preallocated mapping for each worker index (chosen) | Three integer additions for each request. A restarted worker continues its file. |

These options were weighed, not benchmarked. prometheus-client still writes the exposition format.

## Load times

This is the run for release 0.2.0.

Load times in headless Chromium, from `python -m benchmarks.administration.dashboard_load`: three nodes with TLS, 1,000 sites and 1,000
revisions, on a 32-core AMD EPYC that other jobs keep busy. Each cell has the median and the worst of five loads, in seconds.

| Load average at the end of the run | 33 | 49 | 68 |
|---|---|---|---|
| First visit, with the login (one load) | 0.28 | 0.36 | 0.37 |
| Overview | 0.20, 0.25 | 0.20, 0.28 | 0.19, 0.32 |
| All rounds | 0.43, 0.51 | 0.41, 0.54 | 0.40, 0.51 |
| One round | 0.56, 0.66 | 0.46, 0.69 | 0.50, 0.67 |
| All sites | 0.41, 0.52 | 0.43, 0.48 | 0.41, 0.46 |
| One site | 0.44, 0.53 | 0.49, 0.54 | 0.53, 1.27 |

The cache for that pool takes 134 MB, and rebuilds in the background in 97 to 108 s. The overview waits up to 4 s for a node that
accepts connections but does not answer.

## The faults of 0.4.0, fixed in 0.5.0

| Fault | Cause | Fix, and what lost |
|---|---|---|
| A slow site's timeout read as a silent one's | The timer knew that an answer was arriving, but not its size, and its message named the undoubled limit. | Worker reports carry each answer's progress with its exchange index; without the index, a late report of one answer counts for the next. Two regions still agree, because the second signs the first one's message. |
| A regression was lost in the noise | Each round has another sample, and the charts left skipped rounds out. | A chart of the change on one sample, with markers. The axis stays in rounds, since a skipped round has no revision; the tooltip has both. |
| One missed health check was red | One request decided. | A node that the failure detector has not lost is asked twice. Trusting the detector alone would show a killed node as healthy for 2 s. |
| A killed site's upload had no byte count | Only a request after the close recorded one. | `InterruptedUploads` records it after the close. A write at each disconnect would add hundreds of writes to a region's loss, and would show a resumed upload as refused. |
| No opening time | No report has one, and adding it would change the format. | Each node keeps the times that it sees in its round index. A node that was down shows none. |
| "No site reported" on old rounds | A report holds eight scores. | `expired_sites` |
| "6 of 4" | Reissued sites counted as reporting, but not as enrolled. | They keep their findings, and do not count. |
| "Closes by" moved | It was the estimate without credits. | `closes_by_s` is the budget's latest close. |

The browser test of the password prompt first hung: a classic or CDP navigation blocks the driver that must answer the prompt. A BiDi navigation does not.
