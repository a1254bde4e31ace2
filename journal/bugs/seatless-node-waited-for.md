# Status waited for good for a node that had no seat

**How it showed.** An origin node was replaced, and came back as a spare that kept a folder of set-aside rows. Its group had three voters and took publishes,
but status warned `member_waiting` until someone deleted the folder. An operator who waits for that warning to end before the next replacement waited for good. No answer was wrong.

**Found by** the audit, in `wandering-seats` with seed 835278.

**Cause.** To name the folder, the node reported the group, with "it has no seat" as its reason for not counting. Status took everything that reports a group for a member.

**Fix.** The report says that the node is no member ([`origin/monitor.go`](../../internal/node/origin/monitor.go)). Status then warns only of the folder.

**Test.** `TestANodeThatKeepsOnlyAFolderOfAGroupIsNotWaitedFor`. The audit's seed was run again.

**Cost.** One more field in a report between origin nodes. Until both nodes are upgraded, status warns as before.

**Tried against the fix,** by a tester who did not write it: a reading, and `wandering-seats` with seed 504, which held through 11 replacements. Whether a spare kept a folder in it was not looked at.
