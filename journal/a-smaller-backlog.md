# A smaller backlog, and plain queues

**The problem.** Backlogs and their order were 42% of an exact row's CPU at the origin. For each region, a write went through a hash map to a ticket, an entry, a counted base and two linked lists.
Past `feeds.memory` a row became one bit, in a second structure with rules of its own. Those rules had caused [three](bugs/verification-starves-hosts.md) [separate](bugs/waiting-layer-taken-for-stuck.md) [bugs](bugs/81-narrow-rows-recover-slowly.md).

**The roofline.** A published row is sent 1.5 times, and meets an entry that is already pending 2.5 times. Three members must touch about 25 cache lines for that, bases included.
At the 40 to 70 ns that a prefetched line cost here, that is 1 to 1.7 µs. The aim was 3.

**How it was measured.** `BenchmarkOrigin` in `internal/feeding/feed` runs a leader and a follower of one partition of 500,000 rows, with four regions. The machine was busy, so only runs made side by side compare.
The order was measured by `BenchmarkFreshness`, as in [priority-index.md](priority-index.md).

## Two designs

Both share one record and base among the regions that hold the same version, and file rows in append-only queues whose stale entries are skipped.

- **By slot** (5992917f, as a diff). Each region has 4 bytes a row for its record, and each queue 12 bytes a row for its order. There are no tickets in `priority`.
- **By ticket** (chosen, 2a37d744). All regions together have 4 bytes a row, which lead to a short chain of records. A queue keeps 32 bytes for each waiting row. Prefetches go out in batches, and most rewrites skip the queue.

| ns for a published row | old | by slot | old, beside the next | by ticket |
|---|---|---|---|---|
| the store alone | 469 | 410 | 405 | 384 |
| leader: apply | 5,503 | 3,648 | 4,206 | 2,839 |
| leader: send, of which coding is about 2,000 | 5,474 | 4,333 | 4,553 | 4,177 |
| leader: read reports | 1,567 | 947 | 1,377 | 1,182 |
| follower: apply | 2,137 | 1,082 | 1,522 | 1,047 |
| follower: notes | 1,600 | 773 | 1,240 | 629 |
| bytes charged for each row: leader; follower | 74; 74 | 108; 50 | 70; 70 | 54; 37 |

The first pair ran in turn and had small pages, and the second ran together with the heap in huge ones, as an origin's is. The old design charged a follower for a queue that it did not have, about 18 of those bytes.
The two designs gain about as much CPU. Memory decided: **only 8.5% of the rows are pending,** and we had guessed 20. So state for every row costs more than the maps that it replaced.

## In a whole cluster

a6874baf and the new code ran in turn on a machine of 32 cores, each scenario on 16 of them. Both scenarios were shortened, and a third run of the old code timed out.

| | old | new |
|---|---|---|
| `cost --size 512MB --speed 30 --warm-up 15m --measure 9m --real-read-rate 25000`: origin µs a row | 36.5, 31.3 | 31.6, 29.0, 27.7 |
| its memory over the model, all three members | 5.42, 5.47 | 5.34, 5.31, 5.35 |
| `direct --size 128MB --speed 20 --warm-up 12m --measure 7m`: mean s. The new code keeps a margin for a cut | 22.7, 21.7 | 22.3, 21.9, 21.8 |

**The aims for CPU were missed.** By the benchmark, all that three members' feeds add to a row, but for coding, went from 12.4 to 8.4 µs, and not to 3. The origin as a whole gained about an eighth, and not a half.
Backlogs and queues are still about a quarter of an origin's profile, which is flat: no function of theirs has 2%. Our guess is that a partition is visited for a few rows at a time, so that even its cohorts, floors and queue ends are cold.

`BenchmarkOriginMemory` has a member charged 49 bytes a row in the steady state, and at most 266 through a cut of 30 minutes. With the rows, the meters and 110 MB that works out at 1.4 and 2.25 times a model of 2 GB.
That was not measured, and the same sum gives 1.55 at 512 MB, where 1.78 was. `storm` at 32 MB with two regions and `feeds.memory: proportional` passed, and was ready after 21.2 minutes. `BenchmarkRecovery` is within 0.7 minutes of the old code on all six cases.

## The order

Mean staleness in seconds / served error in parts per million, with no [margin](a-margin-for-a-cut.md). Each line adds to the one above.

| | reference | reads unrelated to writes | 0.6 of the budget |
|---|---|---|---|
| old | 21.5 / 67.2 | 0.98 / 4.7 | 137 / 405 |
| plain queues; a turn may be off by an eighth of its wait | 21.5 / 68.5 | 0.95 / 7.6 | 142 / 416 |
| the price is steered by the turn as filed | 21.4 / 68.7 | 0.97 / 5.1 | 146 / 424 |
| off by a sixteenth | 21.5 / 67.8 | 0.98 / 4.8 | 144 / 422 |
| a waiting row's later writes are sampled | 21.6 / 67.1 | 0.98 / 4.7 | 150 / 432 |
| a `Pop` may file 1,024 rows again, not 64 | 21.7 / 67.4 | 0.98 / 4.7 | 128 / 386 |
| **no row leaves early; young prices are checked soon; half the damping** | 21.7 / 66.3 | 0.98 / 4.7 | 132 / 389 |

- Rows that left a little early hid from the price that the queue ran late, and urgent rows waited behind the overdue.
- Rounded turns come in bunches. A `Pop` that gave up after 64 sent the oldest row instead, which wasted the hot rows' eighth of a thin link.
- After a takeover, every cold row was filed 150 s ahead on the first poor figures, and then many were overdue at once: the mean went from 16 to 26 s for half a minute.
  With the first two changes of the last line, a takeover cost over five seeds 1.2 to 1.7 s where it had cost 2.0 to 2.7, and 1.5 to 2.3 in the old design.
- With the old damping, a few seeds had a price that never stopped swinging, and a mean 1.2 s higher.

The prototype's 64 queues by length of wait were not built again. Its own figure was 22.6 s, and births that come out of order would break its queues' order.

## Memory

Entries no longer give way, so the spill is gone. A base that has no room becomes its hash, which still lets a verification check the row.

- Dropping a base frees no memory unless the slab's end is free. A record now owns its base alone, so shedding moves the survivors down.
- Shedding only at each `Settle` let a region that was cut off take the others' room in between. A region that keeps up now evicts an abandoned base at once.
- While one region is cut off, most tickets are its alone. The others' queues free their empty pages.
- A default of 304 bytes a row failed the storm of narrow rows, which peaks at 308 on a node that leads everything. The default is 384, down from 512.

## Tests that were replaced

| test | why, and what took its place |
|---|---|
| `feed/backlog_test.go`, both tests | Their structures are gone. Package `backlog` has a model test of nine backlogs, one of the index, and one of high tickets. |
| `TestABacklogWithAFlippedEntryHoldsTheFrontierBackAndRecovers` | A flipped record now damages the store. `TestNoFlippedBitLosesAPendingRowUnnoticed` flips every bit of two records, and `TestDamagedFloorsHoldTheFrontierBack...` has the recount. |
| `TestAFlippedBeliefLetsNoFrontierPassARowAndIsRepaired` | Its flips of the spill and the map are now flips of the index, a record and the queue. |
| `TestFeedsThatAreCutOffStayUnderTheLimitAndGiveItBack` | **Its limit of 8 MiB is no longer held,** since entries by design no longer give way: they take 8.8. That case now allows 9.2, and a second must hold the documented least limit. It also settles as a node does, and lets closed feeds be freed in steps. |
| `TestSpilledRowsMeetTheTarget`, `TestTheFrontierMoves...AlwaysSpilled` | A row is spilled only if it would have had a base. So the first has a delta feed, and the second a receiver that holds the rows. Their limits are unchanged. |

## The planted bugs, afterwards

On the rebuilt path, the 20 planted bugs in `feed`, `exporter`, `priority` and `sharing` were run, with two others that had been ported. 21 were caught.
`restored-with-frontier-held-back` survived, and does so at `cb719857` too, so its simulation had stopped depending on that check before the rebuild. Why was not traced.
The simulation stays, and a unit test of the receiver now catches the bug.
