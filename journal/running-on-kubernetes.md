# Running on Kubernetes

Freshet had only a systemd unit. A reading of Kubernetes' defaults found six that would each stop a deployment. [kubernetes.md](../docs/kubernetes.md#what-the-chart-guards-against) lists them.

| question | options | choice |
|---|---|---|
| Where does the topology live? | The chart writes `freshet.yaml` from its values; or it reads the user's file. | It reads the file. Every site needs the same one, `freshet certs` and `freshet check` need it too, and values would have had to repeat each field. The price is that nodes must be named as pods are, which the chart checks. |
| One StatefulSet for each node, or for each role? | With one each, a pod mounts only its own key, and names are free. | One for each role. Separate sets all restart at once when the image changes, and that stops the origin. The price is that a site's origin nodes can read each other's keys, and that adding one restarts the others in turn. |
| Probes | `httpGet`, with the machines' addresses in `networks`; let anyone probe; a command in the pod. | The command. Answering probes from anywhere would send bytes across links outside the budget, and listing the machines is a step that users would miss. |
| A host's advertised address | Change the default from the machine's name to an address; or set it in the chart. | The chart. The default is also a host's name, so changing it would rename running hosts. |
| `freshet init` | A Helm hook; a person. | A person. A hook would run again on volumes that failed to mount, which is what `init` exists to prevent. |
| The image | A Dockerfile; go-containerregistry. | The library. No container engine was at hand, so a Dockerfile could not have been tested. The image has no base, and the command carries Go's fallback roots for S3's certificates. |

## The test

There was no container runtime, and so no kubelet. `tools/chart` plays one: a chroot for each pod in a user namespace, `/etc/hosts` for DNS, and an address on loopback.

Its first run found that `freshet probe` refused `[127.244.23.9]:7400`. The chart puts brackets round the pod's address, for IPv6. Go's `net` accepts those round IPv4 too, but `net/url` does not. No rendering check could have seen that.

It cannot show that `networks` is right, since a caller on loopback is always of the node's own site.

## A real control plane

Rendering could not show what Kubernetes does with the objects. The tests now start etcd, an API server and a controller manager, which takes about five seconds, and report the pods' states themselves. All three new tests failed on the old chart.

| problem | options | choice |
|---|---|---|
| Evictions took two of three origin nodes. `maxUnavailable` counts only the sets that have a pod. | An integer `minAvailable` over the role; or over the listed nodes only. | The listed nodes. Over the role, a node that is being replaced counts as a spare, and lets two go. Unlisted nodes have a budget of their own, which allows nothing. |
| The manual's wait never ended after an eviction, since a ReplicaSet leaves the failed pod behind. | Leave failed pods out of the wait; wait on the budget. | The budget. A wait on pods also ends while one is missing. |
| Raising `hosts.storage` failed, since a StatefulSet's claim template cannot change. | Tell users to orphan the set and patch each claim; let the chart own the claims. | The chart owns them, and repeats the template that the set has. |
| `ReadWriteOnce` is no lock, and a ReplicaSet makes a successor while its last pod is still stopping. | A StatefulSet for each node; `ReadWriteOncePod`. | The mode, which the scheduler enforces. A claim's mode cannot change, so older claims keep theirs, and have only the folder's `flock`. No test has a scheduler. |

## Versions

Go stamps no version in a linked work tree or an unpacked archive, and the wheel had a number of its own. `tools/version` gives both one string.
It was first a fixed number and the commit, which only `make dist` put into the wheel. So `pip install --upgrade` from git found 0.1.0 twice, and kept the old client.
The third number now counts commits, which Python and Helm both accept and order. `hatch-vcs` would have given `0.1.devN`, which Helm refuses, and which sorts below the 0.1.0 that users have.
GoReleaser was not tried: it would build the archives, but not the wheel, and needs a container engine or a registry for the image.
