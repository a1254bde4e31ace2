# A lane's window grew on a round trip that flattered its path

- **Found by** CI, in which `TestCallersThatTimeOutLeaveTheOthersHalfOfThePath` [got 46 and 36](../ci-on-shared-cores.md) of about 100 publishes through, where it demands 50.
- **How it showed.** A trace had a window of 20 on a path that carries 5 parts in the time allowed. Sixteen parts went at once, all expired, and they held the path for 0.8 s.
- **Cause.** The window was the parts in flight over the last one's round trip. That one may be sent when those ahead of it are through, and only their answers are to come. Four parts then seemed to take 56 ms, and had taken 207. The later the answers, the more often this happened, so a busy machine made it worse.
- **Fix.** The parts in flight count as taking as long as they took to be sent or to be answered, whichever is longer. TCP's BBR measures a rate in the same way. With a steady flow both equal the round trip, so the usual window is as it was. Python has the same change.
- **Tests.** `TestCallersThatTimeOutLeaveTheOthersMostOfThePath` replaces the old test. It has the same callers, timeouts and path, and the real lane, streams and pauses, but a fake clock and a fake origin. It demands 60 at each of 18 timings of the answers, and failed before the fix. So did `test_a_part_behind_others_that_were_nearly_through_does_not_widen_the_window`.

| publishes that succeeded | the 18 timings, in four or six runs |
|---|---|
| before | 50 to 99, and 75 or 76 typically |
| now | 69 to 106, and 105 typically |

Counting from the sending of the oldest part in flight was the first idea. On paper it halves every steady window, since that span is two round trips.

**What it costs.** After a stall, the window stays small for one more round trip.
