# A restored origin acknowledged publishes before its relays had connected

**How it showed.** On thin links the relays took longer to dial again than the origin waited for them. A running trainer was acknowledged on the backup.

**Found by.** The audit, in `restore-aside`.

**Cause.** The wait after a start ended by the clock. Making it 10 s in place of 3 only moved the limit.

**Fix.** A group whose members have all restarted takes no publish and answers no read until all the relays of some region have made their claims, and those have been judged.
Any region will do, so neither one relay nor one region can stop publishes. Members pass the result on in their answers, so restarts of one node at a time need no region. The 10 s remain, for the other regions.

**Tests.** `TestARestoredOriginWaitsForTheWordOfARegion`, `TestARestartedOriginWaitsForNoParticularRegion`.

**Cost.** After the whole origin has restarted, nothing is published or exported while every region has a relay that is down or out of reach. Members' answers have a new field.

**Left.** [The region that is ahead may not be the one that answers](only-witness-out-of-reach.md).
