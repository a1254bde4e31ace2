# A cut-off host answers from a part of the live release

**Fixed.** Found by a model that tried to break the fixes of releases and rollbacks, with a script on the real programs.

- **How it showed.** A host was cut off between an early `complete` and the second. After the switch it told direct callers "not found" for the later rows.
- **Cause.** Readiness passed over lost hosts, which is safe only while they refuse the release.
- **First fix.** A lost host held the switch back until its bound had passed. That left a model with no bound, and relays that had lost their list of hosts or had wrong clocks.
- **Fix.** The host refuses by itself, unless it has heard from the origin in the last 5 s, and a switch waits 10 s after a later filling: see [switches](../switches.md).
- **Test.** `TestAHostThatIsCutOffBetweenTwoCompletionsServesNoPartAfterTheSwitch` and `TestASwitchWaitsOutTheWordsFromBeforeASecondCompletion`.
- **Cost.** That wait, and a direct caller of a release that is not live must send its revision to be served in a region that is cut off.
