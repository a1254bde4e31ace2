# One group that stood still kept a node's whole log from being cut

## How it showed

Two origin nodes could not reach each other, while every group kept its leader. After 900 MiB of publishes to a model of 12 MiB, one node had 682 MiB of log.
A node whose disk had filled could not start either, because it had to write a segment and a checkpoint before it could delete anything.

## The cause

All groups of a node share one log, which is cut before the oldest entry that no checkpoint covers. A member that is cut off from its leader may hold an entry that it
does not know to be committed. It can neither apply nor drop that, so it kept that segment and every later one.

## The fix

All of it is in `group/space.go`.

- A round begins its segment with a copy of each member's unapplied entries. That copy and the round's checkpoints make every earlier segment needless.
- A node that starts with less free room than a quarter of its log deletes unfinished checkpoints and the segments that its checkpoints cover, before it writes anything.
  It then finishes a round before its members take any Raft message, so that new entries cannot use up the room.

## Tests

`TestTheLogStaysShortWhileOneGroupOfANodeStandsStill`, `TestTheOriginsLogStaysBoundedWhileTwoNodesCannotReachEachOther` and `TestANodeWhoseDiskHasFilledStartsAgainAndCutsItsLog`.

## What it cost

Each round writes the unapplied entries twice. For a follower that is usually under 4 MiB a group. A node on a nearly full disk rejoins a round later.

The round still needs room for one group's checkpoint. The segment that is deleted first holds a round of log, which as a rule is more than that. It is not if that round was an idle one,
or the first after a start, or if an earlier release let the log be pinned. The node then exits with "no space left on device" until it is given that much room.

## What failed

- Copying at the end of a round, and only for members with no write on its way. A busy follower always has one, and its checkpoint stops a little short of the round's segment. So on 2 of 30 seeds a full disk had nothing to delete.
- Deleting at the start, and then rejoining at once. Catching up filled the room before the first checkpoint was written.

**Found by** the review that made the list of known bugs.
