# A node with no member could vouch for a backup

**How it showed.** An origin node on an empty folder heard from the last running member that the group had been [checked against a region](restored-origin-waited-by-the-clock.md).
The other two then restarted, perhaps on a backup, and took it in. It passed the word on, so the group did not wait for a region.

**Found by** reading `learnChecked`, and then shown in the group's simulation.

**The cause.** A node believed any answer that was not known to be of another history. One with no log to compare knows that of none.

**The fix.** Only a node that has a member, and is not setting its rows aside, takes another's word.
A node that is loading its checkpoint was suspected too, and is ruled out: it asks nothing, and takes only answers to questions of its own run.

**Test.** `TestANodeWithoutAMemberDoesNotVouchForTheBackupThatItJoins`.

**Cost.** A new member learns it from the first answer after it has joined.

**Left.** A member that kept running [could still vouch for the other two](one-member-vouches-for-two.md), which is now fixed.
