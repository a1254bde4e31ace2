# Siblings that were cut only from each other both refused

**How it showed.** Both relays reached the origin and the hosts, but not each other. Each went stale on the other's partitions. With one dead, the other would have stayed ready.

**Found by.** The review that made the list of known bugs.

**Cause.** One of the two took all the partitions only if the shard had no plain host, and only if it was still ready.

**Fix.** The exception is gone, and with it the notice that cost no job. If the hosts take no side for one patience, the relay that is ready takes all the partitions. If both are, or neither is, the name decides.

**Tests.** `TestSiblingsThatAreCutOnlyFromEachOtherLeaveOneOfThemReady`, `TestANameDoesNotDecideBeforeTheHostsHaveSpoken`, and the lab's `siblings-cut-apart.yaml`.

Three tests required the old behaviour. `TestOneOfTwoRelaysThatCannotTalkTakesAllTheJobs` replaces `TestRelaysThatCannotTalkKeepTheirJobsUnlessTheyAreTheOnlyHosts`, and one row of
`TestHostsDecideBetweenRelaysThatCannotTalk` changed with it. `TestARelayThatCannotSendLendsItsShareAndGetsItBack` now requires even shares at every step until the verdict, and then that they follow the jobs.

**Cost.** The cut used to cost plain hosts nothing. Now the rows that only the losing relay got before the verdict cross the link again, as after any sickness.
In `siblings-cut-apart.yaml` the stalest row was about 800 s old, on cores that were too busy for the figure to count.

**What failed.** In `sick-relay`, a card that lost 30% of its packets looked like such a cut, and the name gave all the jobs to that very relay. The name now favours no relay that
some sender has found sick, or that alone loses packets or falls short (`TestANameGivesNoJobsToARelayThatMayBeTheCauseOfTheCut`).
