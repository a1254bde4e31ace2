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

## What is left

Tuning will not find a factor of four. Fewer touches would: one backlog entry for a row with a bit for each region, in place of four; followers that
apply notes by ticket and not by key; one coded block for all regions that hold the same base. None was built.
