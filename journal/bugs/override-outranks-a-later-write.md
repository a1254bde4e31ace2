# A merge dropped a later write, because an override had raised the other history's versions

**How it showed.** In a test of the ledger: after an override one history wrote a row, and an hour later the other did. The later write was judged to be superseded, so a merge would have removed the folder that had it.
Both histories acknowledge if the members that were left out are started on their folders while the survivor is down.

**Cause.** The two versions were compared as numbers, and all that follow an override are 10^16 higher.

**Fix.** The origin's write supersedes another history's only if it is later by the clock too. Otherwise the row is in doubt, and the folder stays.

**Test.** `TestAnOverridesHigherVersionsSupersedeNoLaterWrite`.

**Cost.** If the lost leader's clock was ahead, rows that the origin writes again within that time are in doubt too. Where both histories wrote a row, clocks still decide.

**Found by** a reviewer of the fixes for rescues.
