# 1282: The kernel kills a host that shares its limit with another process

**Open.** Found by a model that tested real processes. No fix has been tried.

**How it showed.** A host shared a limit of 400 MB with a process that held 100 MB. The kernel killed the host in four runs of four, while it reported room for 33 to 52 MB. Alone, it stopped taking rows and lived.

**Cause.** Package `headroom` takes the least limit of all the process's cgroups, and subtracts only its own resident size. The kernel holds the whole group to that limit.

**A likely fix.** For each group that has a limit, subtract that group's usage less the page cache that can be reclaimed.

**Test.** `TestAHostCountsWhatElseIsUnderItsMemoryLimit` is expected to fail. It makes up the files of a cgroup, so no process is killed. With 200 MB free, the host reports room for 892. It needs a mount namespace, like the other tests of memory limits.
