# A history that began from a backup undid a disk's last publish

**How it showed.** The origin was backed up, acknowledged 100 rows, and was killed. It was restored from that backup, went on without an override, and was restored again. The first history's disks were salvaged and imported.
Then `redelete` of the second history's salvage deleted the 100 rows, which that history had never had. If it had imported older values of them, its import put those over the newer. Both commands exited 0.

**Found by** a tester, on real processes, who attacked the third fix of [the late salvage](late-salvage.md). No release had the bug.

**Cause.** A disk often does not know that its last publish was committed. That fix took a history which had all the rest, and then began another term, for that of a leader who was elected without the publish.
So it held all of that history's later rows to be newer. But a restore from a backup looks the same.

**Fix.** That rule is gone from `ledger/rescued.go`. Such rows are `IN DOUBT`, or `UNKNOWN TO THE SALVAGE`, as they were before it. The rows that the disk knew to be committed are still judged exactly.

**Tests.** `TestAHistoryFromABackupDoesNotOutdateADisksLastPublish`. One case of `TestALargeRescueFromADiskIsJudgedAsASmallOneIs` asked for the rule, and now asks for doubt.

**Cost.** If a rescued row is from a tail that really was never committed, a later leader's change of it needs `--doubtful take`.

**Considered.** A term's id says whether it came after a restart. But a term enters a history only with its first version, so one more election hides that.

**Tried against it.** A tester restored an origin twice, and imported the disks and relays of both lost histories in random orders, on real processes. Each live row that ended wrong was in doubt. The disks' last publishes had all been acknowledged, and no rescue was large enough to be forgotten.

**Since then.** That record is gone. A salvage now [asks whenever the origin has been used](../no-guess-between-histories.md).
