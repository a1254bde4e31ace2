# One relay that was cut off made its two healthy siblings refuse

**Fixed.** No answer was wrong.

**Found by** a model that tested a region with real processes.

**How it showed.** A shard had three serving relays and no plain host. The first by name was cut from the other two, and still reached the origin. Both others were found sick, and refused every lookup.

**Cause.** Relays were judged in pairs. With no host to take a side, readiness and then the name decided, and the first relay won both its pairs.

**Fix.** The relay that reaches more of its siblings keeps the jobs, and readiness and the name only break a tie. A cut from a sibling that has a verdict itself is also no longer a symptom, or a verdict that was given before all the complaints had arrived would never end.

**Test.** `TestARelayThatIsCutFromBothItsSiblingsIsTheOneFoundSick`, in the simulation, cuts off each of the three. It failed before the fix. `TestARelayRecoversThoughItIsCutFromASiblingThatIsSick` covers the second rule.
