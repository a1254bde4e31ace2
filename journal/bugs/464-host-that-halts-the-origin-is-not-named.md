# Status did not name a host whose seal had halted the origin

**Fixed.** Found by a model that worked on the origin, when `TestAHostKeepsTheLastCopyOfWhatAnOldBackupLacks` failed three times of three without the race detector.

**Cause.** A copy reports lost rows once senders of another log have been current for 5 s. Since the fix of 129, the host's own seal halts the origin, and its senders stopped being current first.

**Fix.** A host needs to meet a current sender only once, and then to get no mark itself for 5 s.

Beside an idle origin the host sees only marks below its frontier, and needed one more after a pause. `TestAnOverrideTakesAHostForwardWhenOnlyHostsAreAhead` failed once in CI for lack of it. The host now also reports such marks once they have stopped coming.

**Tests.** Those two.
