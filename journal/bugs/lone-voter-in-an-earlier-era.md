# No override helped a lone voter that had heard of a lost era

**How it showed.** One member was overridden behind a cut, and the other two then accepted a loss, which began a later era. They lost their disks one after the other.
When the cut healed, the group had one voter for good and took no publishes, and an override did nothing. No row was lost. It was seen only in the group's simulation: `TestRestoresAndAcceptedLosses`, seed 6426.

**Cause.** The emptied nodes had learned the later era's roster from each other, and a node claims a seat only from a leader whose roster it goes by.
A leader with two voters replaces such a roster at an override. A lone voter took its own era to be the last.

**Fix.** At an override it goes on alone again, in a later era still, unless a node that is up is working or has a member of another history (`aloneInAnEarlierEra` in [`group/override.go`](../../internal/publishing/group/override.go)).

**Test.** `TestAnOverrideHelpsALoneVoterThatHasHeardOfALostEra`.

**Cost.** None. It takes a second override.

**Tried against it.** A tester who did not write it took it out, and the test failed. They read the change, and did not try it on real processes.

**Found by** a tester of the fix for two futures of one term, which did not cause it.
