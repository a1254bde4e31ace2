# The client waits 20 ms, unless every host is slow

**The problem.** When a host dies or stalls, no lookup may fail, and p99.9 may be 50 ms. None failed. But the client waited 100 ms before it asked
another host, so p99.9 was 101 to 108 ms in a stall. So was p99: each second the client forgave the host, and sent it half of all lookups until the first of them had waited that long.

We had expected a death to cost nothing, since the connection is reset at once. The tail, 104 to 276 ms, came when the host started again.
Part of that was the benchmark's fault: the other host shared two cores with the relays that were feeding the new one. It now has other cores,
so the figures before and after are not quite comparable for a death.

A fixed wait of 20 ms would do here. But a region whose hosts all took longer than that would be asked for every row up to four times, and
could not recover. So the wait is 20 ms or four times the recent mean, whichever is more. Only answers count toward that mean, so a stalled host does not raise it.
Large batches and dense layers wait longer in proportion. A host that has stalled is tried again by one lookup a second, and gets the rest back when it answers in time.

In a stall, p99.9 is now 21 ms and p99 is that of a quiet host. The wait under overload has a unit test, and has not been measured on a cluster.
