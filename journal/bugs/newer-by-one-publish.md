# A folder that was newer only by its last write lost that write

**How it showed.** The whole origin was restored from a backup that lacked only the last write to the log, and ran. One node was then put back on its newer folder.
That had an acknowledged publish, but had not recorded that it was committed. Raft overwrote it.

**Found by.** The author of the fixes for rescues.

**Cause.** That folder and the other two logs were exactly what a leader leaves when it dies with an entry that nobody else got.

**Fix.** The log now shows the difference. Both holders of the entry must have restarted with no leader left, and one must have voted in the next term. A term that is won with such a vote has an even id.
That voter has surveyed all the others, and elects no log short of theirs. So a member with entries that such a term went on without was on another folder then. It sets its rows aside, and they are merged.
The argument is in [`restart.go`](../../internal/publishing/group/restart.go).

**Tests.** `TestAFolderThatIsNewerByOnePublishKeepsIt`, `TestAFolderThatIsNewerByOnePublishKeepsItThoughTheOthersHaveRestarted`,
`TestAFolderThatIsNewerByOnePublishKeepsItUnderALeaderThatStayedUp`, `TestNoFaultThatKeepsEveryDiskQuarantinesAMember`.

**Cost.** A new leader holds publishes until its first entry is committed: one round trip and an fsync. Votes and a checkpoint's list of terms carry a mark, which an earlier release ignores.

**What failed.** First the nodes remembered the latest term that each member had stored. A restart lost that.
At first any survey with no leader in it counted. But an answer may be from before its node was elected, or before a dead leader's last append arrived, and 6 of 2,000 seeds set a member aside for nothing: `TestAnOldAnswerPassesForNoRestartOfTheGroup`.
Setting aside every member whose tail is overwritten would cost a snapshot after most crashes of a leader, and would merge publishes that nobody had acknowledged, perhaps after their writer was fenced.
