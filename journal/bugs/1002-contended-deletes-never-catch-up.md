# 1002: Writers that delete each other's rows never caught up after a change of leader

**Fixed** before any release. An outage, found by a model that tested the origin's capacity. The capacity had no part in it.

**Symptom.** Twelve writers shared skewed rows at 40,000 rows a second, and three in ten of their changes were deletes. After a leader's death on busy cores, publishes timed out for as long as that load lasted. No row was wrong.

| program | rows a second, over 22 to 25 s with a kill and a pause | rows that failed |
|---|---|---|
| `cce6a6c3`, which refuses no overtaken request (3 runs) | 38,900 to 40,300 | none |
| before the fix (4 runs) | 5,100 to 9,200 | 650,000 to 720,000 |
| after it (4 runs, beside two of those) | 39,600 to 40,300 | none |

**Cause.** A request that deletes keep out [reserves its rows](701-deletes-starve-a-far-writer.md). Each writer's first request soon held a reservation. When the oldest landed, the requests behind it waited for all the other reservations, and were refused.
So a group took about one request in each round trip, while every writer sent its whole window again.

**Fix.** A writer whose reserved request is admitted has a turn: the requests that it had sent by then wait for no reservation. They are still refused if they have been overtaken, so no promise depends on it.
A turn covers at most one window, and the other reservations keep their age, so nobody starves.

**Test.** `TestWritersThatDeleteEachOthersRowsClearTheirBacklogsInAFewRoundsEach` failed first.
