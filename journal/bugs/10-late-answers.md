# A client returned an answer that had passed the bound on its way

**How it showed.** Under a bound of 10 s, an answer that was held up for 4 s gave a row that had been replaced 11 s before.

**Cause.** A host refuses at 99% of the bound, but its answer did not say how much time was left, and no client checked.

**Fix.** Lookups and scans carry `good_for`: the time until the oldest frontier that they read from reaches 99.6% of the bound. The rest is for the drift of clocks.
The Go and Python clients count it from before they sent the request, and take a later answer for a refusal, so a `Reader` asks another host.
A `Reader` checks again as it returns, since one shard's rows can expire while it waits for another's. Both count by the monotonic and the wall clock, and believe
the one that has run further, because the first stops while a machine is suspended.

**Tests.** `TestAClientTakesNoAnswerThatHasPassedTheBoundOnItsWay`, `TestNoKindOfReadTakesAnAnswerWhoseTimeIsUp`, `TestALookupGivesUpRowsThatExpiredWhileItWaitedForOthers`,
`test_an_answer_that_is_held_up_past_the_bound_is_refused`.

**Cost.** A new field in both answers. A step of a client's wall clock can fail the lookups that are in flight.
A host of an earlier release sends no such field, which reads as a bound that is off: upgrade the hosts too.

**Found by** the review that made the list of known bugs.
