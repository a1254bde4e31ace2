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
That search is now prefetched (930762d); the link was not measured again.
