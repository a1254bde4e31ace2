# 1325: Kubernetes 1.31, a permanent alert, ZFS's cache, and steal time

Found by a model that read Freshet's assumptions against other projects' sources and issues. None was shown on a running system. We have no kubelet, ZFS or hypervisor of our own, so the tests give the code what those would say.

| fault | fix | test |
|---|---|---|
| Before 1.32, a kubelet skips `fsGroup` for `ReadWriteOncePod` under CSI's default policy. A new node then cannot write to its volume. | The chart refuses to make such a claim there, and names `accessMode=ReadWriteOnce`. It does not fall back by itself, since that mode is no lock. Claims that exist are left alone. | `TestAVolumeThatNoNodeCouldWriteIsRefused` |
| The budget of unlisted nodes wanted 1,000 pods, so the Prometheus Operator's usual rules warned for good. | `maxUnavailable: 0`, which wants no pod while there is none, and lets none go. | `TestEvictionsTakeOneOriginNodeAtATime`, which now also tries an unlisted node that is not ready |
| `MemAvailable` leaves out ZFS's cache, so a node could stop taking rows with memory to spare. | The cache's evictable part counts as free, down to its least size. Counting all above that size, as htop does, would include dirty data. | `TestWhatZFSWouldGiveBackIsFree` |
| Steal time was divided by at least a quarter of all cores. Four cores of 64 that lost half their time read 12.5%. | Only the cores that the process may run on count. A quota names no cores, so a process that is busy for its quota is not taken for nearly idle. | `TestTheftIsNotHiddenByCoresThatTheProcessDoesNotUse` |

Each test was seen to fail without its fix. `TestTheftIsAPartOfTheTimeThatWasWanted` has the same cases and results, in the new form of a reading.

For a quota we first thought of dividing by a quarter of `GOMAXPROCS`. But the wake-ups of 60 idle cores would then add up to a theft from an idle node.

**Limit.** Under a quota, other programs' work on cores that are not robbed still dilutes the figure.
