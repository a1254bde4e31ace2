# A cut-off host answers from a part of the live release

**Fixed in part.** Found by a model that tried to break the fixes of releases and rollbacks, with a script on the real programs.

- **How it showed.** A host was cut off between an early `complete` and the second. After the switch it told direct callers "not found" for the later rows.
- **Cause.** Readiness passed over lost hosts, which is safe only while they refuse the release.
- **Fix.** If the release was filled after its first completion, a host that may have missed that holds the switch back until its bound has passed. A relay that has restarted does the same for any host of its last run that has not called, within a bound of the filling.
- **Test.** `TestAHostThatIsCutOffBetweenTwoCompletionsHoldsASwitchBackUntilItsBound` and `TestARestartedRelayHoldsARefilledReleaseBackForTheHostsOfItsLastRun`. The restart was not run on real processes.
- **Cost.** After such a second completion, a host that has died delays the switch by up to the bound.

What is left is a model with no bound, and relays that all lose their list of hosts or restart with their clocks ahead. `TestAHostThatIsCutOffBetweenTwoCompletionsHoldsASwitchBackWithNoBound` shows the first, and is expected to fail. No test shows the others.
