# A returning follower made its leader read the disk under the node's lock

- **Found by** a model that read the design, and then by another that paused a follower for 10 s while its leader's disk read 10 MB a second.
- **How it showed.** All three of that leader's groups had an election, and one without that follower waited for 1 s.
- **Cause.** Raft asks its storage for entries within a call of the node. Those that had left the cache were read there, 8 MB at a time, while all groups waited. So were entries that a member had yet to apply.
- **Fix.** The storage gives Raft a *placeholder* of the same size. The data is read on a lane before the append is sent, or the entry applied. A cut of the log waits for the reads that have begun. The same script now shows 0.03 s, and no election.
- **Why not return fewer entries?** Raft takes an error from its storage for a reason to send a snapshot, and does not say whom it is reading for. It also counts each entry's bytes in and out, so a placeholder without the size would in time have the leader refuse all proposals.
- **Test.** `TestNoCallOfANodeReadsTheLogForAMemberThatIsBehind` counted 1,077 reads in calls of the node without the fix.
- **What still reads under the lock.** A member that is being loaded reads its changes of members and the entries that name its terms. One that is being given up reads the entries that it sets aside.
