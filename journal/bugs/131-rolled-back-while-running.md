# A running machine that is rolled back loses publishes unseen

**Fixed in part,** last by [keeping tags around a relay's silence](../tags-around-a-silence.md), which says what is left. This file has the two earlier fixes. Found by a model that read the journal and the documents. [The last try](rolled-back-while-running.md) has the three cases. None has been run on real machines.

**Cause.** Both futures of the term have one id, and with clocks that go back they use the same versions.

**Fix.** Each member hashes its term's entries. Each run of versions, of which one begins every second, gets 16 bits of that hash as its tag.

1. A seal has its version's tag in the low bits of its MAC. Relays keep seals without reading them, so no message or folder of theirs changes. A good seal with another tag halts the group.
2. A relay that began on an empty folder hands its hosts' older seals on to the origin, for 10 s.
3. A member's questions have its newest version and tag. A leader that has trimmed the sums goes by those.
4. The override that follows gives the forked term another id. That is what the last try lacked: relays then set their rows aside, and a salvage parts from the log where the term began, all by their usual rules.

The hash begins anew with each term, and is unknown after a load of an older image. Otherwise members that were upgraded at different points would differ, and halt a sound group.

**Tests.** `TestALossIsSeenThoughRolledBackMachinesIssueItsVersionAgain` and `TestALossIsSeenThoughOnlyAHostIsAheadOfClocksThatStayBack`, whose leader now makes seals as a real one does. `TestAMemberFromAnotherFutureKeepsItsRowsThoughItReturnsAfterATrim`, `TestAnOverrideTellsTheTwoFuturesOfATermApart` and `TestMembersOfOneFutureTakeEachOthersSeals`.

**Cost.** Two short hashes for each version, and up to 400 KB more in a group's image. A forged seal has to hit 48 bits, where it was 64. An override's entry can have a fifth word.

**Considered.** A new term every few seconds would need no new rule at all, but every copy keeps and checks its terms, and forgets all but 4,096.

## The second of the snapshot

**Cause.** Both futures share the tag of the run in which they part.

**Fix.** A seal has 8 more bits, of the hash as its own version was issued. Each member keeps those fine tags for its newest 32,768 versions, in memory (`recent.go`). Seals without one stay good, and a damaged tag counts as unknown.

**Tests.** `TestALossIsSeenThoughItEndsInTheSecondOfTheSnapshot`, `TestASealWithOnlyItsRunsTagIsGoodAndShowsNoLoss` and `TestAFlippedBitGivesNoVersionAnotherFineTag`.

**Cost.** About 650 KB for each busy group, and one append for each version. A forged seal has to hit 40 bits, where it was 48. No message or file changes, but an origin node with older software takes the new seals for a relay's bare word.

**What that left.** A loss that ends in that second was still missed if its relay returns after the fine tag is forgotten: `TestALossInTheSecondOfTheSnapshotIsSeenThoughItsRelayReturnsLate`. Fine tags agree by chance once in 255, and runs' tags once in 65,536. If the lost future went on to an election, the loss is seen by its term, and no term is renamed: a salvage then takes the lost rows from before that election for superseded.

**Untried, for lack of time.**

- Keeping fine tags on disk for the 18 hours that runs are kept: 325 MB a group at 5,000 versions a second.
- Fine tags in members' questions, which have only the run's.
- For the election: a seal of each term's last version that relays keep, so that the fork can still be proved.
