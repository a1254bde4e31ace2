# A long comparison was taken for a sick relay, and never ended

**How it showed.** In the simulation, a region came back after a mass delete, to a comparison that takes 15 s. Its two relays were found sick in turn, every 7 s, and after three minutes it still refused.

**Found by** reading, after the audit's `bulk-delete` had failed twice on busy cores with a sick relay and an idle link. Their cause was more likely [the moves inside a region](relays-blamed-in-turn.md).

**Cause.** A comparison is much work and few bytes. Where the link is wider than the sender can fill with digests, the meter saw a backlog and a small part of the budget used, and held that against the relay.
The sibling took padding at the full rate, and so got the partition. Its comparison began from the start, and the same happened to it. Nothing made the turns longer.
So a comparison that kept its sender busy for over about three times the judge's patience, or a minute at the default target, could never end.

**Fix.** A frame with 16 or more digests of an opening comparison breaks the connection's backlog. Meanwhile the connection shows neither that its relay is slow, nor that it is sound.

**Test.** `TestALongComparisonIsNotBegunAgainWithEachRelayInTurn`.

**Cost.** A relay that is slow or loses packets, but whose echoes still come within 2 s, is found only once its large comparisons are over.

**Not changed.** With all nine nodes on one core, `bulk-delete --seed 964056` fails in another way. Publishes wait 5 s on whichever origin node leads and compares, so it finds itself sick, and the next leader begins again.
That is a lack of CPU: each node had a tenth of a core.
