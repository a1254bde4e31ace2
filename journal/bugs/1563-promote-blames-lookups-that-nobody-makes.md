# `promote` blamed lookups of the last ten seconds that nobody had made

**Fixed.** Found by a model that tested the changes to imports, exports and releases, with a script on the real programs.

**How it showed.** A host answered one lookup that named no release, and was killed. For ten minutes `release promote` said that rankers had made such lookups in the last ten seconds. `4783cbfe` promoted.

**Cause.** The fix of 1226 counts a lost host's last report on purpose, since the host may only be cut off. The message and the changelog did not say so.

**Fix.** The refusal stays, and names this cause too. The changelog has the step.

**Test.** Without the fix, `TestASwitchThatWasLeftForLaterWaitsForLookupsThatNameNoRelease` got the old message.
