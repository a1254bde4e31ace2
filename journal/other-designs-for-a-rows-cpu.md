# Other designs for a row's CPU

**The problem.** [Two rounds of tuning](waiting-for-memory.md) left the origin at 23 to 32 µs a row, against 8, and the larger designs had only been weighed. This time we built them.

## Where it goes

`Steady` at 256 MB and speed 30 (59,000 rows a second, 7 cores) took 33 µs a row. At 2,500 rows a second the three nodes still use 0.58 cores,
so about a quarter of that is fixed, and 25 µs comes with each row. The profile is flat:

| applying publishes | notes | choosing | packing and coding | read reports | checkpoints | Raft's log and sockets | scheduler and collector |
|---|---|---|---|---|---|---|---|
| 25% | 7% | 10% | 11% | 6% | 6% | 11% | 10% |

Whole runs of one build differ by more than most of these changes. So we also gave each node of one cluster a different build, and compared their CPU over the same 28 seconds.
Those figures are marked †. Even so, two runs of one comparison differ by up to 4 points.

## What was built

| design | CPU, each run | verdict |
|---|---|---|
| **The heap's full stretches in huge pages** (f4682bb) | -4%†, -5%†; -11% | Kept. Forcing the whole heap had cost a quarter more memory. This cost none. |
| **Followers apply in bulk**, every 300 ms (e825fa9) | -4%†, -2%† | Kept. |
| **A map for each backlog, and no shared roll** (c538307) | +4%†, +1%† | Kept, though slower: one way to find a row, 115 lines fewer, and nothing for rows that do not wait. A waiting row is charged 132 bytes in place of 101. |
| One hashed roll for all backlogs (1137c74) | +3%†, -1%† | About as fast as the maps, and 75 lines more. |
| One entry for all regions that lack the same value (500b94c) | 33.4 µs, against 32.4 to 33.7 | No gain, and no less code. |
| Followers keep no feeds (079b682) | -13% | A new leader has no bases, and finds its whole backlog due at once. That harm was not measured. |
| A rewrite of a waiting row touches no queue (1ed6cdd) | -8% | The order then knows only a row's first step. We have no valid run of what that does to staleness, and would not risk it for 8%. |
| No appends that only commit, fewer polls and collections (40ee831) | -1%†; nearly idle, -7%† | A special case in Raft's traffic, for too little. |
| Half as many checkpoints | -2%† | The log, and its replay at a start, would double. |
| `GOMAXPROCS=2`, of 7 | -9%† | It spares wake-ups, which only a node with idle cores has. |
| 1 ms of timer slack | -2%†; nearly idle, -25%† | Most of a quiet node's context switches seem to be Go's monitor thread. Not tried on hosts, which share the systemd unit. |

The first two together gave -8%† twice, and 29.6 µs in one whole run. The machine's host then became busy, and the runs of all three against the old code were void, old and new.
`leader-failover` at 24 MB gave a mean of 30.7 s with every host ready throughout, but its trainer fell 2 s behind, which voids it too. `direct`, `storm` and `leader-failover` [passed later](runs-of-the-lab.md#faults).
The figures without † are single runs, and those for the two designs that give something up are against the 29.6.

## Wrong guesses

**That sharing would pay.** With one entry, one base and one measure for four regions, a row has a chain of entries, because regions are sent it at different times.
Following the chain cost what the sharing saved. A ticket was then common to four queues, which left each sparse: `Put` took 39% longer, and a region that was cut off
spilled the others' rows, which failed a test. Looking floors up by version cost 3% more, which could have been mended; that would have made it level.

**That the copies mattered.** On its way through the leader a row is copied out of gRPC's buffers, into a request, into an entry, and once more inside Raft. It is hashed once,
and has a CRC for each log and for both ends of each hop. But all copying outside the kernel is 3% of the profile, and the leader's whole intake 2%. We removed none.

**That small structures stay in the cache.** A map of a few hundred floors missed like a large one. With 6 partitions in place of 24, and so four times the rows in each visit,
applying and choosing took 27% less, and the whole 6%. A good part of a row's cost is that of visiting its partition, which is why followers now apply in bulk.

## What is left

The designs that give up nothing saved a few percent each. The two that give up failover or order would together leave over 20 µs on this machine. We know of no way to 8.
