# A slow node delays only its own rows

**The problem.** Every batch has a part for every group, and `Submit` blocked once any group had 32 parts unacknowledged. A receipt answered only as a whole.
So one slow leader set the pace of every row, until a verdict moved all its groups 3 to 20 s later. In `slow-origin` the reference's p99 was 1.5 to 2.4 s.

## The queues

| question | options | choice |
|---|---|---|
| Where do rows wait? | A queue for each node, or one for each group that the node's stream draws on | By group. Order and sequences belong to a group, and a change of leader then moves no rows between queues |
| How are they bounded? | So much for each node, or one allowance for the publisher | One allowance of 64 MiB. A lone slow node gets all of it, and an origin of 38 nodes that is slow throughout does not cost 38 times that |
| Does a newer write replace a waiting one? | Merge the waiting parts, or send each | **Not built.** A merged request needs one expiry for several deadlines, a guard's refusal would fail other batches' rows, and `max_move` would see a longer step. A node that stays too slow, with nobody to take its groups, therefore still slows its trainers once the allowance is used up. Mirrors merge before they submit |
| Do loads use the allowance? | | No. Their rows would cross the links long after their grant |

In Go, each lane had a goroutine that sent and one that received, and a message waited up to 2 ms for its parts to be counted in. Now a node's stream pulls requests from the lanes and hands them their answers, as Python's did.
A batch offers all its parts and then flushes, so it makes one message for each node with no timer. True weights are rounded straight into their parts, which saves a copy and a comparison.

A mirror's round no longer waits for a batch that has been out for 0.25 s while the origin takes newer rows. Its old retry sent all unacknowledged batches again in order, which across rounds would put an older value over a newer one for a moment.
So a retry leaves out the rows that a later batch has.

## Timeouts

What has been sent expires after 10 s, and cannot be taken back. With a fixed window, an overloaded node's queue passes that, and everything is sent again.
So a lane's window is the number of parts that were in flight with the last one, times 2 s, over that one's round trip. It is from 2 to 32, and half the batch's timeout takes the place of 2 s if that is less.

**Its cost:** a path whose round trip is over 2 s when idle gets two parts in flight for each group, where it had 32.

In order of arrival, a queue that is longer than the timeouts serves nobody ([135](bugs/135-many-openings.md)). So a part that has used a quarter of its time, and has less than 1.25 round trips left, gives its turn to later ones.
A batch needs all its groups, so the first lane in which it has been held up decides for the others.

**A wrong guess:** that acknowledgements would teach the window in time. The first window of 32 expired whole, so none came, and 6 publishes of a possible 100 succeeded. An expiry now shrinks the window too.
That passed nine runs of ten on overloaded cores, and gave 40 in the other. A first window of 4 was kept, but was not the cure: one run of 12 gave 31.
A trace showed a cycle. Two parts took 105 ms, so the window grew to five, which were chosen as if they would take 105 ms too. They took 250, expired, and shrank the window to two. The expected round trip now grows with the window.

## Shedding

The signs are those of [a slow machine](a-slow-origin-machine.md): a queue, and a longer time for the same work. In `slow-origin` the slow node has a sixth of the rows, so the p99 of 30 s is decided by whether its groups move within about 2 s.
The judge's step of a second is too coarse for that, and the node now glances four times a second. Its peers' reports can then be older than a burst that has hit them all, so a node says at once when its publishes begin to queue, and sheds no sooner than the next glance.

**A wrong guess:** that 2.8 times as slow would be enough among nodes that are all short of CPU. In one run of `origin-overload`, where three equal nodes share a core, groups were shed three times, on samples of up to 4.4 times.
The limit there is now 7. The slow node of `slow-origin` showed at least 5.6, and twice that if its peers counted as short of CPU. `origin-overload` has not been run again since.

A node whose cores are full now leaves messages unread, so the wait from an entry's proposal would miss its queue. A publish's time therefore runs from its sending, which the request's lifetime gives on the node's own clock.
A client can overstate that, but cannot make the node's work look slow.

A queue is no longer a sickness in a node that gets through about as much as its busy peers. With longer queues in the clients, it would gather at whichever of equal machines is last by a hair.

## Measured

**`slow-origin`** at `5dd09edc`, against the reference `b66370e3`, in turns on a quiet machine of 32 AMD EPYC cores. Each had three rounds of three runs side by side, on ten cores each, with seeds 8501 to 8509. No run had a violation.
That commit is from before the origin's epochs, and before a publish's time ran from its sending.

| | reference | now |
|---|---|---|
| passed | 0 of 9 | 9 of 9 |
| publish p99, ms, in order of seed | 2,097; 2,106; 2,869; 2,122; 1,862; 2,399; 1,325; 2,869; 2,517 | 201; 87; 424; 253; 136; 86; 312; 541; 53 |
| `healthy_rate_share` | 0.956 to 0.991 | 0.997 to 1.001 |
| publish p50, ms | 9 to 17 | 6 to 9 |
| mean staleness, real s | 0.07 to 0.22 | 0.02 to 0.04 |
| origin, µs a row | 23.4 to 24.1 | 24.3 to 25.1 |
| lab, µs a row | 5.3 to 5.7 | 5.3 to 5.7 |

The slow node shed its two groups about 0.6 s apart, and was found sick 1 to 2 s later, since it stayed slow with none. In the run with 541 ms it shed only one before that verdict. The cause was not found. No other node shed a group or was found sick.
The origin's 3% more CPU was not explained either, and that commit has other changes to the origin too.

The final code, with epochs, passed one run at a quarter of the size on three busy cores, with a p99 of 141 ms and a share of 1.002.

**What the figures mix.** The lab now counts a row when its own group has acknowledged it, where it waited for the whole batch, and its trainers keep 128 batches open where they kept 32. A trainer that only calls `Publish` still waits for the slowest node.
The queues and the shedding were not measured apart. In a rough version of both, the p99 went from 1,361 ms to 549 with queues alone, to 3,781 with shedding alone, and to 374 with both.

**The Go publisher,** by `go test ./bench -run - -bench IntakeClient`, with 48 groups, exact rows and no TLS. These are single runs on three cores of a busy machine.

| for a row | before | now |
|---|---|---|
| CPU, µs | 3.84 | 2.47 |
| bytes allocated | 659 | 350 |
| allocations | 0.75 | 0.33 |

Of the 350 bytes, 256 are the row, which its receipt keeps. A fifth of the CPU is the collector, mostly scanning two idle goroutines for each lane. The lab's own CPU did not fall in `slow-origin`, whose batches now settle node by node.

## Next

- Replace waiting rows, for an origin that has no room for a slow node's groups.
- A node that is too slow even to follow keeps its seats.
- The rest of [208](bugs/208-resumed-mirror-holds-back-training.md): a large table under a dense optimizer is still read at the load's pace.
- Status does not show which groups a node has shed. Its log does.

## Tests that were replaced

`TestAMessageWaitsOnlyForTheRequestsThatAreExpected` now drives the stream's sender, since `gather` is gone. It has the same six cases. A large request no longer ends the wait for a burst, which only openings use now.
