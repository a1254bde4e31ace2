# A late lookup makes the next one look like a jump of the caller's clock

**Open.** It costs availability, and gives no wrong answer. The audit's `failing-disks --seed 3801015` found it, in a run that steps no clock.

A serving relay was paused from 82.15 to 86.11 s, and cut off from 89.50 s, before it had a new mark. From 99.65 s it refused the Go `Reader`,
with "the caller's clock or another has jumped 4s ahead". It answered other connections until 102 s, when it reached the bound.

A lookup that waits in a paused host carries a time that is 4 s old. `Detector.observeChange` takes that for a clock which has gone back, and follows it at once.
The connection's next lookup is then 4 s ahead. A new mark settles that, so it shows only while no mark comes, or when the rows are within the delay of the bound.
`TestALookupThatArrivesLateMakesNoJumpOfTheNext` reproduces it.

No fix was built. One is never to follow a caller's clock below the offset that it last kept steadily. But a clock that really was stepped back would then hide a freeze of that length.
A sender's late ping is told apart by the two times between which it was sent, and a lookup has no such lower limit.
