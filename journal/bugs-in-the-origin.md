# Bugs found by reviewing the origin

Each has a test.

| what happened | cause | fix |
|---|---|---|
| One `Publish` without a stamp was applied twice, the second time over a newer value. | The node that passes it on retried through a lost answer, as it does for stamped ones. The caller had retried nothing. | It is sent once, unless it was refused as busy. The caller is told that the outcome is unknown. |
| Plain `Publish` calls could shut out their own parts, and all other publishes, until they timed out. | A call and the parts that came back to the same node drew on one limit. | A limit for each. 100 trainers sending 1,600 MiB took 22 s before and 13 s after, one run each on a loaded machine. |
| Any number of publishing calls could be open, each receiving a request. | Bytes were counted only after a request had been read. | At most 4,096 calls for each method. Their bytes are still not counted while they arrive. |
| SIGHUP killed a host, and an origin node that was still reading its log. | Only the configuration's watcher caught it. | Every node catches it from the start. |

`FuzzReceive` failed within two seconds, and the fault was its own. It forged a ping, the other end echoed it,
and the first rightly hung up. It now allows that after a forged frame.

## Seen on real processes

- **A full disk** (a tmpfs) and **a failed fsync** (injected with strace): the node exits and says why, the others go on,
  and it rejoins with every row.
- **A snapshot of 150 MiB** reached a lagging member in 0.8 s under load. Every quorum then needed that member.
- **Overload.** With 100 trainers offering 8 MiB each and the followers stopped half the time, all was acknowledged
  after 896 refusals of plain calls. The leader peaked at 1,411 MiB of resident memory.

The last two take gigabytes, and run with `go test ./e2e -heavy`.

The end-to-end tests outrun the budget until the backlog shows it. That check is stricter than the count of bytes that it
replaced, but was met after 0.7 MB where the count asked for 1.5 MB. They now do both.

## `replace` could stop half way

*Found by* the second audit on separate machines, which ran it three seconds after killing the node. Each leader decides for itself when a silent node
is down, so some groups moved and one refused, and the command gave up. A power loss on a second node then stopped the groups that had not moved, and every host
refused. Our own test had hidden this by calling the command until it worked. It now waits out the leaders' doubt, and the test calls it once.

The stricter test then showed a second fault. The command read the list of nodes once, so if the successor was listed a moment later and took a
group's lead, that group was never seen to be whole, and the command hung. It now reads the list in every round.

## After an override, a region could be ahead for good

An override can lose the newest versions. If a clock that ran ahead had stamped them, the origin went on below the regions' frontiers. A region then took
new rows for old ones, and took the origin's marks as proof that it lacked nothing: it served frozen rows as fresh. We had suspected this from reading, and a test of two nodes showed it.
A leader now feeds no relay that knows of a version above its own, so the region goes stale and refuses, and the leader logs why.
Letting the relay's claim raise the origin's versions would mend it unattended, but would let one relay move every region's versions without limit.
