# A running machine that is rolled back loses publishes unseen

**Open.** Found by a model that read the journal and the documents. Not attempted again since [the last try](rolled-back-while-running.md). The proposal is that marks carry a hash of the log.

`TestALossIsSeenThoughRolledBackMachinesIssueItsVersionAgain`, `TestALossIsSeenThoughOnlyAHostIsAheadOfClocksThatStayBack` and `TestAMemberFromAnotherFutureKeepsItsRowsThoughItReturnsAfterATrim` are expected to fail.
