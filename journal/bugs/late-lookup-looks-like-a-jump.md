# A late lookup makes the next one look like a jump of the caller's clock

**Fixed for a paused host, and for partitions that are fresh by either clock.** It cost availability, and gave no wrong answer. The audit's `failing-disks --seed 3801015` found it, in a run that steps no clock.

A serving relay was paused from 82.15 to 86.11 s, and cut off from 89.50 s, before it had a new mark. From 99.65 s it refused the Go `Reader`,
with "the caller's clock or another has jumped 4s ahead". It answered other connections until 102 s, when it reached the bound.

A lookup that waits in a paused host carries a time that is 4 s old. `Detector.observeChange` takes that for a clock which has gone back, and follows it at once.
The connection's next lookup is then 4 s ahead. A new mark settles that, so it shows only while no mark comes, or when the rows are within the delay of the bound.
`TestALookupThatArrivesLateMakesNoJumpOfTheNext` reproduces it.

One fix is never to follow a caller's clock below the offset that it last kept steadily. But a clock that really was stepped back would then hide a freeze of that length.
A sender's late ping is told apart by the two times between which it was sent, and a lookup has no such lower limit.

**The fix** ([`pause.go`](../../internal/feeding/freeze/pause.go)) gives it one. A node sees its own pause as a gap of 0.75 s or more between two ticks. For a second afterwards,
a reading that the caller's clock would have shown during that gap changes nothing. A clock that really went back is followed at its next reading after that second.
It costs two atomic loads for each lookup.

**What is left.** A lookup that the network holds up still passes for a clock that went back, since the host cannot tell the two apart. The next mark settles it.
We rejected having callers send a monotonic clock too: a caller that is frozen loses time on both, and would then hide a host's freeze.

[The audit still meets that](../runs-of-the-audit.md), on busy cores. If any partition of the host is within the jump of the bound, `clockFor` waits for up to 3 s and then refuses the whole lookup.
So the reader also loses partitions that would be fresh even if the jump were real.

**The second fix** limits the cost to the partitions that are within the jump of the bound. `clockFor` looks only at those that the lookup reads.
Its refusal lists the partitions that are fresh by either clock, and readers ask again for those, as after any refusal. A host that has had no mark for 3 s
refuses a lookup of both kinds at once, since the wait would outlast many a reader's deadline. Every answer still counts the whole jump as age.
`TestAJumpOfTheCallersClockCostsOnlyThePartitionsNearTheBound` fails without it. A scan still speaks for the whole shard.
