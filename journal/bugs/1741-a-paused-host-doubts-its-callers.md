# 1741: After a pause, a host refused the callers whose lookups had waited for it

**Fixed for pauses.** Found by a model that tested [the callers' uptimes](../callers-uptime.md), which had caused it.

- **How it showed.** Two serving relays were stopped for 30 s, under a bound of 20 s, and one lookup timed out meanwhile. 22 s after they went on, their rows were 6 s old. Yet they refused all four of that ranker's lookups, since its clock had "jumped 30 s ahead". At `bbf1eae2` they served all four.
- **Cause.** The old lookup was read after the pause, with an uptime that was 30 s too low. That became the caller's baseline once the host had caught up. Only a *first* reading was passed over after a pause. Before callers had names, the bad baseline ended with its connection.
- **Fix.** Just after a pause, a host passes over every reading that is below the baseline. Such a reading shows no freeze anyway. The same run then served all four.
- **Test.** `TestALaterCallThatWaitedForAPauseMakesNoDoubtOfTheNext` failed without the fix.

**What is left.** A delay in the network does the same, if the caller then makes no call until the host has caught up. The host cannot tell it from a caller whose clock stood still, and to ignore that would hide a freeze of the same length.
`TestACallThatTheNetworkDelayedMakesNoDoubtOnANewConnection` is expected to fail. This case was not played on real programs.
