# New kinds of entry kept the old Raft protocol

**Ruled out.** Found by a model that tried to break the fixes of restores, with a script on the real programs.

- **How it showed.** In a rolling upgrade from ae87c95c, old members skipped a drop. After a failover its rows were back, and a host went backward.
- **Cause.** The fixes of 113 and 156 took protocol 5 and format 6 for their own, though ae87c95c already had those numbers.
- **Why it is no bug.** It shows only from ae87c95c, which was never released. Every released version has a lower protocol and format, and so is refused.
