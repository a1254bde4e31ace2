# Ten gigabits take many connections, not lanes

**The problem.** 10 Gbit/s is 9 million coded rows a second. One goroutine chooses and codes for a connection, and one decodes.

`BenchmarkLink` on a quiet machine of 32 cores, one run each:

| origin nodes × relays | Gbit/s | for each connection | CPU for each row, both ends and the commit |
|---|---|---|---|
| 3 × 2 | 2.87 | 0.48 | 5.0 µs |
| 12 × 2 | 6.12 | 0.25 | 5.3 µs |

The first is held back by its six connections. The second used 29 cores, so the machine was the limit: 10 Gbit/s needs about 48.

We meant to split a connection into lanes, and did not. A link has a connection for each pair of an origin node and a relay, and 21 would do.
A model that needs 10 Gbit/s has far more pairs than that, since it needs that many machines to hold it. Lanes would help only a small cluster on a fast link,
and could not have been shown to fill the link here.

In the profile of a run on a busy machine, coding and decoding values were 28% of the time, the commit 20%, and the decoder's search for bases 11%.
That search is now prefetched (930762d).

## A second try

With 24 × 2 nodes, three runs each. The first row's host was so busy that our cores waited 50 to 110 s for it in each run, and the second's under 9 s,
so the two rows do not show what the changes between them gained.

| | 128 fp16, Gbit/s | µs a row | 128 fp32, Gbit/s | µs a row |
|---|---|---|---|---|
| 3b31c04, no TLS | 5.18, 4.95, 5.23 | 5.8 | 8.83, 9.48, 9.93 | 7.5 |
| 1f0d2ab, TLS | 6.59, 6.42, 6.61 | 5.0 | 9.96, 9.96, 9.96 | 6.7 |

Wider rows fill the budget with cores to spare, and no window passed 0.994 of it. The reference rows need 3.3 µs to do so here, and we did not get there.
The profile is flat: the sender is 47% (coding 22, choosing 9), the receiver 27 and the commit 20. The largest function is 6%, and system calls are 3%.

- **Huge pages for the Go heap,** which holds the index and the backlogs: 4.27 and 4.13 µs with, 4.19 and 4.25 without. Dropped.
- **Offsets four at a time, and fp32 words copied whole** (a4a8eb6). Kept. Converting fp32 words one by one had been 8% of that link's time.
- **An entropy coder with 16 lanes.** Not built. The present one is 12% of the time, each lane adds 10 bits to a block, and blocks on a slow link have 50 rows.
  Even a coder that cost nothing would leave about 3.5 µs.
