# A host that cannot keep up with the blocks lags to the end of its relay's log

**Fixed.** Found by a model that tested the rule of the relays' log. It is an outage, and no row was wrong.

**How it showed.** 8,192 of 600,000 exact rows took nearly all of 20,000 writes a second, under a target of 20 s and a bound of 30 s. A host's card was then limited for over a minute. Each figure is one run, on busy cores.

| program | card | the host's greatest age |
|---|---|---|
| with the log | 5 Mbit/s | 63 s, and rising. It was sent no raw row |
| with the fix | 5 Mbit/s | 73 s, and rising. It was sent raw rows, but its answers to lookups may have filled the way back |
| `cce6a6c3` | 10 Mbit/s, few lookups | about 26 s, and still ready |
| with the fix | 10 Mbit/s, few lookups | about 45 s, and then falling. It refused |

**Cause.** A block that a session needed was kept until the log was full. That was 8 MB, and is now up to twice the partition's rows, which can be many bounds of blocks. Only then did the host get raw rows, which merge while they wait.

**First fix.** No block outlives a minute, or the target if that is shorter, whether or not a session needs it. A session that needs such a block sends a round of raw rows, or ends so that the next one compares.

**That was not enough.** The host lagged by that much before its first round. With a target of a minute or less, only the time between target and bound was left for the round.
We thought that the relay would have to tell a host that is losing ground from one that is gaining, also across sessions.

**Fix.** It need not. A round helps only if the rows, each sent once, are shorter than the blocks that change them, and then it helps a host that is gaining too. So at each receipt of a host that lags by a sixteenth of the target,
the relay [samples](../../internal/feeding/feed/outrun.go) 64 rows of those blocks, and counts how many are a row's last change. It sends whichever is shorter. [It was later](../back-to-the-log.md) limited to a host whose lag grows, at a relay that has CPU to spare.
A backlog could take over only 8 MB of the log at once, so a longer stretch is now recorded in steps. [Rounds](../rounds-in-place-of-backlogs.md) later replaced that backlog.

With the default target nothing changes for a lag of under 37 s. A card that carries neither the blocks nor a round in time still makes its host refuse, as it must.

**Tests.** `TestAHostThatLosesGroundInTheLogHasTimeForALongRound` was the expected failure. `feed/outrun_test.go` has the choice and the steps.
