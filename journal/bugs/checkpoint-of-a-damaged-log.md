# An override destroyed the checkpoint of a member whose log was damaged

**How it showed.** In the simulation one member was down, one lost its disk, and a bit flipped in the log of the third. The group waited, as it should. After an override, the survivor's snapshot replaced
the third member's checkpoint, which was intact and was the last copy of acknowledged rows.

**Found by.** A tester of the rescues.

**Cause.** Only a member that could be loaded was set aside. A checkpoint without its log was not even read.

**Fix.** A node loads a checkpoint that its log does not know of, or does not continue, and sets the rows aside before it rejoins. They are merged like those of [a member that comes back](21-returning-disk.md).
If the group has lost nothing, the merge finds nothing to do and removes the folder.

**Test.** `TestAnOverrideKeepsTheCheckpointOfAMemberWhoseLogIsDamaged`.

**Cost.** A node with a damaged log reads each checkpoint and writes a copy before it rejoins. Without room for that it exits.

**Left.** What only the log has [is set aside as a guess](log-of-a-damaged-member.md).
