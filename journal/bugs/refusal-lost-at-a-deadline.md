# A call that ran out of time could lose the reason why it had been refused

**How it showed.** `TestASalvagedModuleIsImportedBeforeTheOverride` failed once on a busy machine. The import waited two minutes for an origin that awaited an override, and failed, instead of going on after 5 s.

**Found by** a run of the tests of salvages.

**Cause.** The import looks for the origin's refusal in the error of its first, brief try. That error had only the last attempt's, and an attempt that the deadline cuts short says nothing.
The run's log does not have that error, so this cause was found by reading, and then shown in a test.

**Fix.** [`leader.Finder`](../../internal/network/leader/finder.go) adds the last refusal to such an error.

**Test.** `TestACallThatEndsInMidAttemptSaysWhyItWasRefused`.

**Cost.** A longer message.

**Tried against the fix.** A review, with no run. The refusal is still left out if the group has no leader at the deadline.
