# Surveying a table in the order of its memory

**The problem.** When the importing relay dies, no row crosses until the origin has compared itself with the sibling. In `bench/shard large`, with 13 million rows in a partition, rows stopped for 7.4 s.
Only the few thousand rows above the sibling's frontier can differ, but finding those reads every row in order of key, at about 210 ns on each side. And at most 256,000 rows are asked about in a round trip.

| option | outcome |
|---|---|
| Send rows during the comparison, as inside a site | Not built. The rows that were lost in flight are bases, and one wrong base ends the session |
| Keep the newest version of each group of slots, and skip the old groups | Not built. It costs every write a miss of the cache, and a second's writes touch most groups anyway |
| Keep a list of recent changes | Not built. On a full link the frontier is ten minutes old, and the list would have half of the rows |
| Read only the versions, by slot | Not built. A flipped version would hide a row unnoticed |
| **Sum all ranges in one pass by slot, at both ends at once, checking each row** | Built: [`survey.go`](../internal/feeding/feed/survey.go) |

The sender's parts are tiny messages with no answer, so the receiver works beside it, and round trips do not count. Sums that were made at different moments are sound only because no rows flow. So sessions inside a site are not surveyed.

**Wrong guesses.** Two old tests found what we had missed. A range of chosen keys may hold a whole table, and a surveyed sum let it be listed, and walked under the lock in one go. Such a range is now read again and narrowed.
And an empty receiver lists every range, so many ranges are asked about at once only after an answer in which few differed.

## Where the time goes

`bench/shard large`, cut to 8 million rows, with everything on four cores. These are the seconds from the sibling's subscription to its first rows, for a partition of 4 million.

| | the survey | the ranges that differ | in all | runs |
|---|---|---|---|---|
| the survey alone | 0.5, 0.6 | 2.0, 2.4 | 2.5, 3.1 | 2 |
| and no search of the backlog for a row that the receiver's frontier covers | 0.3 | 0.9 | 1.3 | 1 |

We had expected few ranges to differ. But some thousands of rows are in flight, so at this size about half of the 8,192 ranges do, and both ends read those again. That part should not grow with the table.
To remove it, a survey could keep the rows above the frontier while they are few, and list and reconcile from those. That was not built.

At the full 13 million rows it was the larger part: the origin spent 0.8 s on the survey and 1.1 s on the ranges that differed, and the hosts had caught up after 3.6 s. So it has been built.
Both ends keep the keys of up to 262,144 such rows. They trust them only if those rows still make the range's sum, and otherwise read the range, so a flipped key hides nothing. [The figures](a-fills-tail.md#what-each-change-gained).
