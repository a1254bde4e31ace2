# Hosts are stranded when their relays' addresses change, and status cannot name them

**Open.**

**Found by** a model that read the documents for faults stated as limits.

**How it showed.** After both relays move, the host is neither fed nor named in any warning.

**Cause.** A host hears of relays only from addresses that it knows, and only relays know of hosts.

**What was tried, and what is left.** Nothing was built. The origin would have to record the hosts. A DNS name in `--relay` avoids it.

**Test.** `TestAHostWhoseRelaysHaveAllMovedIsFedOrNamedByStatus` is expected to fail.
