# Expired certificates, IPv6 and exhausted descriptors

Three faults of 0.1.0 had in common that the log named another cause, or none.

## Expired certificates

A failed TLS handshake counted as an unreachable node, so the guard logged "there is no quorum", for which the manual advises `--trust-disk`.
The documented cure did not work either. It restarts one node with new keys and waits until it is ready, and that node rejects the other two, which
still present the certificates that they loaded at their start.

| Option | Outcome |
|---|---|
| Accept expired certificates between nodes | Rejected. etcd verifies its peers itself, and the expiry would mean nothing. |
| Let the nodes renew their own certificates | Rejected. Every node would need the authorities' keys. |
| Tell the operator to restart all nodes at once | Works, but only for somebody who reads the manual during an outage. |
| **Load a changed key pair into the running TLS contexts** | Chosen. Each process compares the file once a second, and etcd reads it for every handshake. A renewal needs no restart, and a rolling restart finds its peers renewed once their files are. |

A file that is still being copied must not break a context, so a scratch context loads it first. The trusted authorities are still read only at a
start, because a context cannot forget one. A node with an expired certificate keeps running, since it has to notice the new file.

## IPv6

`pool init` wrote `listen_host = "0.0.0.0"` unless a host was an IPv6 literal, so a name with only an AAAA record reached no listener. With one literal it
wrote `"::"` for all nodes, and asyncio binds that with `IPV6_V6ONLY`, so the IPv4 hosts were unreachable. Resolving the names in `pool init` was
rejected: they need not exist yet, and may resolve differently on the nodes. Now `"::"` is always written, and opens one socket in each family.

The test mixes `::1` and `127.0.0.1`. One further run used a private hosts file, with names that resolved only to `::1` or only to `127.0.0.1`.

## File descriptors

The workers run on libuv, which answers `EMFILE` by accepting and closing the waiting connections, so no handler sees an error. Counting
`/proc/self/fd` needs a free descriptor, and time in proportion to the count. Instead each process opens `/dev/null` once a second. Linux returns the
lowest free number, which is a lower bound on the count, and the call fails once none is left. An exhaustion that lasts under a second can be missed.
