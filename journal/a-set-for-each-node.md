# A set for each node

The chart had [one StatefulSet for each role](running-on-kubernetes.md). Its pods share a template and a range of ordinals. So they shared their keys (bug 283), none in the middle could go (293), and no label told a host's shard (294).

| option for origin nodes and relays | own key | any can go | why not |
|---|---|---|---|
| One StatefulSet, with `subPathExpr` | yes | no | Such a mount never sees a renewed certificate. |
| One StatefulSet, and a sidecar that copies one key | the container | no | The pod, and its machine, still have them all. |
| A StatefulSet for each | yes | yes | The controller sets a pod's hostname to `SET-ORDINAL`, and names its claim after that. Every address and volume would change at once, and a region whose relays all move waits out the bound. |
| A Deployment for each | yes | yes | All would restart together on a new image. |
| **A ReplicaSet and a claim for each** | yes | yes | Chosen. It keeps the template's `hostname`, so addresses and claims stay as they were, and it restarts nothing when the template changes. |

The price is that a ReplicaSet makes its next pod while the last is still stopping. The required anti-affinity keeps that one off the same machine, and a `ReadWriteOnce` volume keeps it from starting on another. Pods' names also get a random ending, so commands and Prometheus go by the label `freshet/node`.

Hosts have a StatefulSet for each shard, named with the number of shards so that old and new can run together. A skew of at most `copies - 1`, over at least two domains, forbids just the placement that loses a shard. A skew of 1 would leave hosts `Pending` whenever one machine is full.
Hosts get new volumes once, and fill them from their relays.

Helm deletes whatever a chart no longer renders, but the manual unlists a relay first and stops it later. A value that lists the leaving nodes would be unsafe when forgotten. So sets and claims are marked `keep`, and `helm uninstall` leaves them too.

None of this has run on a real Kubernetes, and neither have the steps from the old chart. The naming of pods and claims was checked against `stateful_set_utils.go`. What is said here of ReplicaSets and the scheduler is from memory.
