# The warning of lost large packets outlasts the fault by a minute

**Open.** It is only a warning: the node leads again long before it ends. Only the lab shows it.

**How it showed.** `sick-origin --size 32MB --regions 2 --shards 1 --folders memory` was played whole, with the fixes of [1160](1160-probes-fill-the-connection.md) and [1161](1161-slow-stand-in-keeps-its-groups.md), on cores that were 36% busy.
No row failed, and it met nine of its ten limits. But status named a node until 614 model seconds after the loss of large packets had ended, where 600 are allowed. The sick node had recovered after 280.

**Cause.** A link's warning stays for a real minute after its last stalled connection, which at the lab's speed of 10 is the whole limit. The last stall ended 60 real seconds before status fell quiet. The lab does not keep the warnings' texts, so this is inferred.

**What failed.** `ed3def79` ended the warning once a connection that had opened after the last stall had delivered 1 MB. That fault alone then took 596 s, which meets the limit only by chance, so the change was removed.
Most likely the connection that carries the rows had opened just before its sibling's last stall ended. Counting stalls for each peer, and not for each site, was not tried.
