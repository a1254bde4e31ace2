# A full node evicts, and does not refuse

**The problem.** Every limit on a node refused the newcomer: 1,024 open lookups, 4,096 undecided connections, 4,096 publishing streams, 256 MB of unsent answers.
So whoever filled one and did nothing stopped everyone else. With the tests of `e2e/hogs_test.go` on the code before (5d53c00):

| one client holds | before | now |
|---|---|---|
| 1,280 lookups or scans with no request, half a request, or no end to it | a good lookup is refused | served |
| 1,280 lookups in an unknown table, which waited for a relay | refused | served; they no longer wait, since the catalog |
| unread answers on 64 connections | refused | served |
| 12,000 silent connections, or stalled handshakes | no `/readyz` in 8 s | served |
| 5,000 idle publishing streams on each origin node | no writer can be opened | served |
| 128 lookups of 500,000 ids | the host grows by 1,319 MB | by 1 to 6 MB |

**Options.**

- *A quota for each client.* There is no client to charge. A fleet of rankers shares one certificate, and often one address. A connection is free:
  the old rule for answers, half of what is left for each, gave everything to twenty connections.
- *A deadline for the request.* The client opens the call again when it is cut off, and holds the slot for nearly all the time.
- *Evict from the connection that holds most.* Against 1,280 connections with one idle call each, that is the good reader with 16.
- **Evict what has waited longest.** A good call waits for its request for microseconds, so a hog must open 4,096 calls in that time to hurt it.

We built only the last. Against a client that opened 6,144 calls, or 6,000 connections, again as fast as they were evicted (40,000 to 50,000 a second), none of 220
good lookups failed. But the slowest took 130 ms, on a crowded machine: such a client is a load on the cores, and that is not solved.
12,000 connections that had each made a call left 10,000 open, and the host at 582 MB. None of 5,340 lookups failed.

**Bytes of unfinished requests.** gRPC does not say what it has buffered. Parsing HTTP/2 beside it would be exact, and long. But a connection's unfinished
requests cannot hold more than it has brought since the oldest began, which costs one counter. 6,144 unfinished requests of 120 KB add about 30 MB.

**What it costs.** About 2% of a host's CPU in batches of 100, by its profile. Half of that is a context, which is the only way to cancel a call from outside.
`freshet-lab serve --parts cost` gave 1.08 and 0.85 times the old code's rows for each CPU second, as the two changed places, and 1.03 and 0.96 in batches of 5,000.
The machine was too busy to show less than a tenth.

**Wrong guesses.**

- We took ids for varints, which would have let one byte of a request become eight in memory, and wrote a codec that counted them first. They are `fixed64`. The test said so.
- At first any client could evict one that had taken no answer for a second. Under real overload, eight slow clients then closed each other's connections, and got
  65 answers where the old code gave 162. Now only a client that holds under a sixteenth of the room may evict, and they got 184. It was one round each.

**Found on the way,** by reading. Each health watch woke every other ten times a second, and one for an unknown service was remembered for good. Each `WatchLeaders` took the lock
of all Raft groups at every tick, and each `Status` asked every origin node. Headers could be 1 MB in HTTP.
