# Read rates after a failover

**Problem.** A new leader has the old one's bases and deadlines, but not what each region reads. Staleness stayed raised long after a failover.

**Is that the cause?** In the trial of `internal/feeding/priority` (42,000 rows, three seeds), a new queue took over at minute 40 and was given parts of the old one:

| given | mean of the next 24 minutes | in the last two |
|---|---|---|
| no takeover | 21.2 | 20.9 |
| nothing | 24.0 | 22.8 |
| the price | 23.9 | 22.9 |
| each row's reads | 22.7 | 21.6 |
| reads and price | 21.6 | 21.4 |

So there are two causes: reads explain the long tail, and a poor first price a swing in the first minutes.

**Who should remember?** Reports to followers would treble what goes up the link, and reports in the Raft log would treble the origin's work on them,
both all the time. A relay sees every report anyway. It keeps the same 4 bytes a row, and sends them once, on half the way back, to a sender that says it has none.
That serves a region that stands in for another too.

**The first version made things worse** (0365dcc): in the lab the worst minute rose by 23.6 s, against 12.8. While the history was coming in, the rest of the rows
seemed unread, and the price, guessed from the oldest row, was ten times too low. Now write rates stand in until the history is whole, and the price
is guessed from a sample of the backlog. In the trial, with the history spread over 20 s and 10 s of silence before it:

| | mean of the next 16 minutes | in the first two |
|---|---|---|
| no takeover | 21.4 | 21.3 |
| no history | 24.6 | 22.4 |
| first version | 27.4 | 65.0 |
| **now** | 22.0 | 21.2 |
| now, with the price undamped | 22.5 | 21.2 |

**In the lab the gain is small.** With the leader killed once and back after 20 real seconds, at 256 MB, the worst minute rose by 9.4 s, against 12.8 before.
The mean of the next 20 minutes was about 3.0 s over the usual, against 3.5, and was raised for 11 minutes, against 12. One run each. So in the whole system
something else costs more than read rates do. We have not found what; the link idles twice while leadership moves, and has no slack to make that up.
