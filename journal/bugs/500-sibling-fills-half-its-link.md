# A surviving relay at times fills under half of its link

**Fixed.**

**Found by** CI, in `TestASiblingFillsALinkWhoseWayBackHasATenthOfItsBudget`.

**How it showed.** From 20 to 40 s after a relay's death, the link carried 0.47 of its budget. About one run in four did so, and one in ten of `172943cd`.

**Causes.** A build logged each connection's bytes, queues and buffer, and the relay's share, twice a second. In the bad runs the relay had no lease on the way back.
A relay reads at most twelve times its share, and the vote that renews that share waits behind the rows in its buffer.

1. Each connection's buffer was sized for the whole way back. Three of them were 1.2 s of reading at half of it, so a vote came too late. Above 850 kbit/s they had no limit.
2. The relay then read a fifth as fast, and what was already in the buffers took 6 s. Meanwhile the kernel dropped what came, and connections broke.
3. With a new lease it read at the full rate at once, but earned that only a second later. Acknowledgements took all of its share, no ping left, and the lease lapsed again.
4. On a long link, a connection whose buffer had once been cut kept a small window for good. As far as we can tell, Linux grows a buffer only after a round trip that beats all earlier ones,
   and does not raise the window's limit when a process enlarges the buffer. That is inferred from the traces, and from the fix's effect.

**Fix.** [`intake.go`](../../internal/feeding/budget/intake.go) has a rule for each of the first three. A socket gets its largest size and its window back with its share.

In these runs one relay is killed, and the other is paused for 2.2 s, so that it always loses its lease. The way back has a tenth. The cores were overloaded.

| part of the budget carried, in three spans of 11 s from the pause | before | after |
|---|---|---|
| 8 Mbit/s, no delay | 0.44, 0.98, 0.99 | 0.85, 0.99, 0.99; and 0.88, 0.99, 0.99 |
| 3 Mbit/s, 150 ms | 0.38, 0.47, 0.47 | 0.69, 0.97, 0.92; and 0.75, 0.96, 0.97 |
| 16 Mbit/s, 150 ms | 0.29, 0.82, 0.81 | 0.73, 0.95, 0.98 |

**Tests.** That test asserts its limit again. For the four causes: `TestARelayThatIsSentMoreThanItMayReadReadsEachVoteInTime`, `TestBuffersThatFilledUnderALeaseHoldUpNoVoteOnceItHasLapsed`,
`TestARelayReadsNoFasterUntilItEarnsTheShareThatItHasGained` and `TestABufferThatWasSmallForAWhileGetsItsWindowAndItsSizeBack`.

**Cost.** It arises only where a link is at least three times as wide as its reverse. A relay reads at a new share a second later.
Before Linux 5.14, a connection whose buffer was cut is opened again once its reader has kept up for 10 s, if the relay may read over about 0.5 MB a second.

**What failed.** Buffers of a fixed 250 ms took 6 s to regain a lease on a short link. At 125 ms the window was too small for a long one, and the lease did not come back in 33 s. So they go by the round trip.

**Not shown.** A vote also waits behind the sender's last frame, which is larger behind a backlog of minutes. No run had one.
