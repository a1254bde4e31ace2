# One stolen relay can halt the origin, by making its sibling a second witness

**Open.** A thief with a listed relay's folder sends its honest sibling one mark that the origin never made. The sibling reports it, and the thief makes a false claim of its own.
With two witnesses the groups take no publish and feed no region, also after the thief has gone. No row is lost or wrong. Only an override clears the witnesses: remove the relay first.

**Found by.** A tester of the network and its defences.

**Cause.** The [two witnesses](bug-22-behind-origin-acknowledges.md) that halt a group are taken to be independent. But a relay believes the marks of any relay that feeds it.

**Why it is not fixed.** Counting only marks that came straight from an origin node would leave one witness where one relay imports all of a group. A restored origin would then acknowledge publishes, and lose them, which is worse.
Counting regions fails with one region, and in a mesh. The origin would have to sign what a claim rests on. That has not been built.

**Test.** `TestOneStolenRelayCannotMakeItsSiblingAWitness`, which is expected to fail.
