# A row's CPU is mostly waiting for memory

**The problem.** The origin may spend 8 µs on a published row. The lab showed 40 to 50, but at 20,000 rows a second, so we guessed
that fixed costs were to blame. `BenchmarkSteady` runs twelve times as fast, and still showed about 30. The guess was wrong.

A published row is recorded in twelve feeds (three members, four regions), sent about 1.5 times, and each send is applied on two followers.
Each step touches the index, the row, a backlog entry, a base, a meter and two lists, all at random. On our virtual machine a dependent
read of a 1 GB array takes 489 ns (309 with huge pages), and one of many independent reads 24. In the first profile the index and the
backlog's Go map were 21% of the time, and coding 12%.

## What was tried

| change | why |
|---|---|
| Ask for one link of the chain for 32 rows at a time (`prefetch`): commits, notes, blocks, read reports, the next turns | wait once for a batch |
| An open-addressed map from slot to ticket | a Go map cannot be prefetched |
| Followers keep no priority queue, and build it when a session opens | two thirds of all ordering and measuring was for rows that the node never sent |
| A key's prefix comes from the index | it read the neighbours' rows |
| Small notes every 200 ms, not 50; followers confirm every 300 ms, not 100 | a nearly idle origin node made 13,000 system calls a second |

The queue that a new leader builds has each row's age, distance from its base and summed importance. It lacks the size of the first step, and
the distance of rows that have no base. Building it holds the partition's lock for the length of the backlog. Neither cost was measured.

## What came of it

Less than we hoped, and less than the noise lets us show. The runs that kept pace gave 26.5, 29.1, 30.3 and 31.1 µs, in no order of
commits. The one run of the code before these changes fell behind on a busy machine, so there is no fair "before" with delta coding.
The baseline takes 31.0 µs to send half as many rows, raw.

The profile is now flat. On a quiet machine the largest entry was the prefetch instruction itself, at 6.7%: the processor can have only so many
misses open. One surprise: prefetching through a pointer to an array stalled, because Go checks the pointer by reading through it. Pages are now slices.

## A second round: fewer places for each row

Shares of the origin's profile in `Steady`, at 384 MB on a busy machine. Coding was not our subject, so its rising share is a yardstick.

| | before | after | what changed |
|---|---|---|---|
| applying publishes | 29% | 26% | A row's tickets for all regions lie side by side (`roll`), in place of four hash maps. An entry names the counter of its floor, so no Go map is searched. Free entries and bases are prefetched. |
| applying notes | 8.1% | 6.3% | the same |
| choosing rows | 7.8% | 7.1% | A waiting row carries copies of its two meters. The order is the same: three cases of `BenchmarkFreshness` print the same digits. |
| saving backlogs | 3.7% | 2.1% | They are packed bytes, not a message for each row. With all regions away this was 31%, and is 14%. |
| coding | 7.0% | 8.6% | |
| the rest: disk, sockets, Raft, read reports, the runtime | 44% | 50% | |

On a quieter machine a row went from 27.5 and 29.8 µs to 23.0, in the one new run that kept pace. Three pairs on 8 cores at 256 MB gave a smaller gain, from 34.1 to 31.1. Both spans have other changes too, the coder's among them.
The origin's memory at 512 MB rose from 1.67 to 1.75 times its rows; the roll and the copies should account for about half of that.
Side by side at 64 MB, `direct` gave 26.2 s before and 25.5 after, with the same error, and `leader-failover` 29.7 and 30.2 s, with every host ready throughout.
Two pairs at 128 MB were void, old and new, because the trainer fell behind.

**What failed.** Forcing the whole Go heap into huge pages cut the prefetch instruction from 11.5% to 7.6%, and on the 8 cores a row from 31.1 µs to 28.2
(one run). But memory rose from 1.91 times the rows to 2.42. Pages that grow (6b4a409) shorten a large array's list of pages from thousands to about 150;
at this size the sums that find a page cost about what they save.

## What is left

We no longer expect 8 µs from this design. Storing three durable copies takes about 7, and coding about 2. These were weighed from the profile, and most were [built later](other-designs-for-a-rows-cpu.md), when the roll was also taken out again:

| | would save | why not |
|---|---|---|
| followers keep no feeds | about 15% | A new leader would send its whole backlog raw and all due at once, and hosts could pass the bound. |
| one block for regions with the same base | under 7% | Regions read differently, so they want a row at different times. |
| measure a rewritten row only now and then | about 3% | It blunts the order for the rows that are read most. Regions with one base already share a measure. |
| one entry for a row, with a place for each region | a few percent | One cut region would take the memory of four. |
