# A host that cannot keep up with the blocks lags to the end of its relay's log

**Fixed in part.** Found by a model that tested the rule of the relays' log. It is an outage, and no row was wrong.

**How it showed.** 8,192 of 600,000 exact rows took nearly all of 20,000 writes a second, under a target of 20 s and a bound of 30 s. A host's card was then limited for over a minute. Each figure is one run, on busy cores.

| program | card | the host's greatest age |
|---|---|---|
| with the log | 5 Mbit/s | 63 s, and rising. It was sent no raw row |
| with the fix | 5 Mbit/s | 73 s, and rising. It was sent raw rows, but its answers to lookups may have filled the way back |
| `cce6a6c3` | 10 Mbit/s, few lookups | about 26 s, and still ready |
| with the fix | 10 Mbit/s, few lookups | about 45 s, and then falling. It refused |

**Cause.** A block that a session needed was kept until the log was full. That was 8 MB, and is now up to twice the partition's rows, which can be many bounds of blocks. Only then did the host get raw rows, which merge while they wait.

**Fix.** No block outlives a minute, or the target if that is shorter, whether or not a session needs it. A session that needs such a block sends a round of raw rows, or ends so that the next one compares.

**What is left.** The host lags by that much before its first round. With the default target of ten minutes that is far from the bound. With a target of a minute or less, only the time between target and bound is left for the round.
An expiry of an eighth of the target passes the second test below. But a host that had paused for longer than that would be compared. The relay would have to tell a host that is losing ground from one that is gaining, also across sessions, and that was not built.

**Tests.** `TestAHostThatLosesGroundInTheLogIsSentItsRowsBeforeTheBound` failed first. At its small size it fails before the log too, since the least log was 1 MB.
`TestAHostThatLosesGroundInTheLogHasTimeForALongRound` is expected to fail.
