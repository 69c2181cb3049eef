# Emulating regions

## Problem

Release 0.4.0 was measured across regions with a C program, root, and a script that started the nodes by hand. Nobody could put a region's loss into a workload, so no test covered it.
The simulator's relay could only partition or slow one node, and on starved cores it once held 24,000 sockets.

## Options

The difficulty is to know which region a connection comes from. etcd cannot bind a source address, and the nodes' addresses are stored in the pool, so all clients must use the same ones.

| Option | Verdict |
|---|---|
| `tc netem` | Needs root, and the kernel of the test machine lacks it. |
| `LD_PRELOAD` that binds a source address | etcd is written in Go, and makes its system calls itself. |
| Unprivileged user namespaces | Containers and some distributions forbid them. |
| **Relays that find a connection's process** | Chosen as the default. `sock_diag` gives the socket's inode, and a scan of the nodes' descriptors its owner. A link's handshake hides the scan. |
| **One namespace for each region, and a router between TUN devices** | Chosen for packet loss and congestion control. With segmentation offload a packet has up to 32 kB, so the router is 76 lines of Python. Traffic within a region stays on loopback. |
| One namespace for each node | It would allow a single node's partition with real TCP, but all traffic would pass through the router. Not built. |

Both run in a process of their own. The old relay ran in the runner's event loop, where decoding the history would have added to every delay.

A relayed connection has no slow start, so relays flatter a design that opens many connections. The workloads in `benchmarks/workloads/regions/` therefore set `real_tcp`.
Namespaces also need nothing from the program inside them, so release 0.4.0 runs on the same links with a shim of 70 lines.

## The leak

The old relay looked for a connection's owner in `/proc/net/tcp`, only during a fault, and again every second until it found one. A socket that its client has closed has no owner. The loop
ended at the stream's end, but a client that had sent a request and given up left unread bytes, so the end was never reached. Each retry added a connection and a rescan, and the rescans
delayed the others until they timed out too. This follows from the code; we did not reproduce the 24,000.

`sock_diag` answers for exactly one socket, so "closed" is now a fact and not a missed scan. The relay identifies each connection once, and drops a held one when its client's socket is gone.
`test_abandoned_connections_end_while_a_fault_lasts` covers both faults.

## The roofline

`benchmarks/rounds/region_roofline.py` assumes infinitely fast nodes. A delta needs four durable steps, each a round trip to the site and one to a majority, and its bytes must leave its region once.
A publication needs two round trips to a majority. For 18 sites and links of 70, 150 and 250 ms, that gives a `round_s` of 1.4, a `publish_s` of 0.14 and 126 MB between regions.
