# The loss of one whole group stranded the other groups' newest rows

**How it showed.** Of four or more origin nodes, the three of one group lost their disks, and there was no backup. The only way on is a new cluster. The other groups' rows that no region had been sent were on intact disks, and no tool read them out.
`export` waits for the lost group, and `override` found no member to go on from, and said nothing of it.

**Found by.** A tester of the operator's tools.

**Cause.** A group is founded only with its cluster, and `salvage` read only the format of a relay's folder.

**Fix.** `salvage` reads origin nodes' folders, and changes nothing in them. Of each group it takes the member with the newest log, once the terms' ids show that this has all that the others may have acknowledged.
So a deposed leader's tail is left out, and members of two histories are refused. It applies that log to the checkpoint, as for [a member that is set aside](21-returning-disk.md), and merges the result with the regions' folders, which have the lost group's rows.

**Tests.** `TestTheOtherGroupsRowsOutliveTheLossOfOneGroup`, `TestANewClusterGetsEveryRowThatOutlivedOneGroup`, `TestOfStoppedMembersTheOneThatAnElectionWouldChooseIsRead`.

**Cost.** Such a salvage holds one group in memory, and writes a temporary copy of every group. It is still a new cluster, so regions load again.
If one member is all that is left of a group, its last entries are taken though they may never have been acknowledged, and it may lack some that were. The command warns of that.

**Not built.** An override that founds the lost group anew would spare the new cluster. But nothing would tell that group's empty folders from volumes that are not mounted.
