# 1282: The kernel kills a host that shares its limit with another process

Found by a model that tested real processes.

**How it showed.** A host shared a limit of 400 MB with a process that held 100 MB. The kernel killed the host in four runs of four, while it reported room for 33 to 52 MB. Alone, it stopped taking rows and lived.

**Cause.** Package `headroom` took the least limit of all the process's cgroups, and subtracted only its own resident size. The kernel holds the whole group to that limit.

**Fix.** Each group that has a limit is a pool of its own, in both versions of cgroups. What counts against it is what `memory.stat` says that the kernel cannot reclaim: anonymous memory and tmpfs, and in version 2 also sockets, page tables and stacks.
The process's own program counts too, as before. Other page cache does not, even if it is dirty, or a relay would stop each time it saved a checkpoint.

The usage less the page cache was the other option. In version 1 that usage includes the kernel's caches of names and inodes, which it can reclaim but does not list. A group that had read many files would have seemed full.

**What is left.** A container sees no group above its own. So it cannot count its neighbours under a limit on their whole pod.

**Test.** `TestAHostCountsWhatElseIsUnderItsMemoryLimit` was an expected failure, with room for 892 MB where 200 were free. `TestEachLimitCountsAllThatItsGroupHoldsButItsPageCache` has both versions. The tester's script, under a real limit, passes for a host and for a relay.
