# A host remembers each caller's uptime

**The problem.** A host knew a caller by its connection and its wall clock. A freeze breaks connections, so after one every caller was new, and was compared with the cluster's wall clocks. A slow caller then [hid the freeze](bugs/1264-freeze-that-a-clock-showed.md). A fast one looked like a freeze on every new connection, and was refused for about 5 minutes each time (bug 1268).

**The rule.** Each lookup has a random name for the caller's process, and that process's monotonic clock. What this clock has gained since a proof was made counts as the proof's age, for that caller. The host also keeps the caller's wall clock under its name, and doubts a proof by that clock only if the connection's record and the name's both do.

| option | verdict |
|---|---|
| The caller carries the host's last reading forward | It needs state for each host in every client, and a field in every answer. Not built. |
| Name the clock by the kernel's boot id, so that a restarted ranker is known | Clones of one machine share that id, and any tenant can read it. Not built. |
| Go by the uptime alone, and delete the guess from the wall clock | It would serve two callers that are refused today: one that starts after the thaw, and one that was frozen too and has been corrected by NTP. Not built. |
| Keep the wall clock only under the name | A caller that boots with a slow clock, and is then corrected, would be refused on every connection for a backlog. Today a new connection is served. Not built. |
| **The uptime, and the lesser of the wall clock's two doubts** | Chosen. Callers that send no name are treated as before. |

**Why a fast caller is still refused once.** At its first call to a host, a caller that is an hour fast sends just what a right caller sends after an hour's freeze of the cluster. Its uptime has nothing to be compared with. So the guess cannot go, but it is now made once for each pair of processes. In a cut, a fast caller's new connection is still refused, by the short suspicion that the next mark would settle.

**A wrong guess.** The journal had said that an uptime has no false alarms. But a first reading that was delayed makes the next look like a freeze of that length. So a host takes no first reading just after a pause of its own. A delay in the network still counts, by its length and for one backlog.
Drift counts too. A name is forgotten after an hour of silence, in which that comes to 7 s at most.

**Cost.** At most 18 bytes in a request, and about 150 bytes of a host's memory for each of up to 65,536 callers. Further callers count as having no name.
`BenchmarkDoubts` takes 15 ns, where `BenchmarkDoubt` takes 5. A lookup no longer reads the boot clock a second time before it compares clocks, which saves a system call. The Go client takes both clocks from a reading that it made already.

These ran in turns, on two cores of a busy machine. The Go rows are `BenchmarkLookup`, with a host and its client over loopback. Its runs lost 0.2, 4.8 and 0.7 s to the hypervisor before, and 0.6, 2.0 and 0.2 s after, so their noise hides any difference.

| µs | before | after |
|---|---|---|
| Go, 1 row | 28.0, 31.2, 30.5 | 31.0, 32.9, 28.1 |
| Go, 1,000 rows | 415, 573, 515 | 511, 557, 441 |
| Python, to build and serialize one request | 2.39, 2.35, 2.39 | 2.77, 2.78, 2.80 |

So a Python request costs 0.4 µs more. Sending the uptime only on a connection's first call would save that, but would miss a wall clock that is set back during a freeze which breaks no connection.
