# Status said "All is well." while hosts neared the bound, or trainers got no answer

**Fixed in part.**

- **Found by** a model that ran Freshet from its manual, as a new user would.
- **How it showed.** Behind a slow switch, a region's only two hosts were 72 to 78 s behind, with a target of 20 s and a bound of 80. Status showed an age of under a second. A steady host with room for under 3% more rows raised no warning either. Nor had [a deadlocked group](1203-trainers-that-share-rows-deadlock.md).
- **Cause.** Status listed known causes, and did not look at what clients get. A region's age was that of its relays, and a group was well if it had a leader. The forecast of memory returned before its rule of 5% unless the rows had grown.
- **Fix.** Status [judges by outcomes](../status-judges-by-outcomes.md). The rule of 5% comes first.
- **Tests.** Each of these failed with its fix taken out: `TestARegionIsAsOldAsTheFreshestServingHostOfItsStalestShard`, `TestHostsThatAreBehindInOneModelAreWarnedOfByItsTarget`, `TestAGroupIsJudgedByWhatItsTrainersGet`, `TestOnlyTrainersThatKeepAskingCountAsWaiting`, `TestARequestThatHangsCountsAsWaitingUntilItEnds` and `TestANodeWarnsWellBeforeItsRowsFillItsMemory`.
  Two cases of the last had demanded the bug: no warning with room for 0.8% more rows, if those were steady or shrinking. They now demand the warning, and two new cases with 5.6% demand none.
- **Still open.** Smaller ways in which status misleads were listed with this bug: [a warning that outlasts lost packets](1162-warning-outlasts-lost-packets.md), [a sound node that is named beside a sick relay](267-verdicts-of-sickness.md), [a finished mirror's load that stays at 50%](../tries-against-rankers-and-releases.md), and [a resumed rank that is called silent, and a rollback to before the cluster began that speaks of a gap](../a-new-users-first-hour.md). None of them hides an outage, and none was tried again.
