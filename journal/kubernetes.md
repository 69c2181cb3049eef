# A Helm chart

## The problem

Platform teams run services on Kubernetes, and we shipped only systemd units and a Compose file. No container engine was at hand, so the chart had to be checked without running a pod.

## Choices

They were compared by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| How a node gets its directory | A Secret for each node. The founding needs the genesis blobs on every node: 25 MB for `small`, against a Secret's 1 MiB. The node also writes its own signing key, so the directory cannot be read-only. | An init container waits for the directory, which the administrator streams in and renames atomically. A replaced node takes the same path. |
| The workload | One StatefulSet for each node. `helm upgrade` would restart them all at once. | One for each region, with `ordinals.start`, so that a pod's ordinal is its node index. That needs Kubernetes 1.31. |
| A liveness probe | `/health`. On a node an API worker answers it, which the supervisor restarts by itself, and a node that waits for a quorum would be killed in a loop. On a site it fails while the pool is unreachable. | Readiness only. The Services publish unready addresses, because the nodes need each other to become ready. |
| The site's enrollment | `site join` at each start, which needs the invitation for ever | Once, with a marker file. The Secret can then be deleted. |

## What was checked

| Tool | Result |
|---|---|
| Helm 4.2 | `helm lint` passes, and six wrong values are each named |
| kube-apiserver 1.34.3, without a kubelet or controllers | `helm install` of both releases succeeds, and so does a strict server-side dry run, with no warning under the `restricted` standard. With `runAsNonRoot: false` it warns. |
| `tests/deployment/test_helm_chart.py` | The manual's commands, the rendered init containers, three nodes, a site and the four probes run as local processes, and publish a revision |

Not checked: the image, a read-only root file system, `fsGroup`, load balancers, a node's connection to its own Service, rolling updates and evictions.
