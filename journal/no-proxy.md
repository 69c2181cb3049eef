# `NO_PROXY` applies to each node

The client chose one proxy for all nodes, from the first node's name, with urllib's suffix match. A CIDR range and the exemption of any later node were ignored. aiohttp's `trust_env` uses the same match, and also reads `.netrc`.

Each request now decides by its own host, with the rules of curl's manual and of its `lib/noproxy.c`: a domain matches itself and its subdomains, in any letter case and with or without outer dots; an address matches only addresses and ranges;
`*` counts only alone; no name is resolved. Four things differ from curl on purpose. The first three keep working what worked in 0.4.0.

- A `proxy` in `site.toml` ignores `NO_PROXY`, where curl's `--proxy` obeys it. A service's environment must not divert a path that its operator has written down.
- `HOST:PORT` matches.
- A proxy from the environment is never used for `localhost`, `127.0.0.1` or `::1`.
- A space separates entries, and `/0` matches every address of its family.
