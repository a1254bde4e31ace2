# A checkpoint that is short of room hides a loss within one second

**Open.** Found by a model that read the change which caused it. It needs running origin machines to be rolled back with their memory, which the fault model leaves outside the promises.

- **Cause.** Only a [version's own tag](../tags-around-a-silence.md) shows a loss that ends in the second of the snapshot. Those tags kept a node whose disk had filled from writing the checkpoint that lets it cut its log.
  So an image now leaves them all out if its disk has no room to spare. That holds for a checkpoint, and for the snapshot that another member fetches.
- **How it shows.** A member that starts from such an image takes the seal of the lost version for a good one, and does not halt. The tags do not come back, since nothing can compute them again.
  `cce6a6c3` forgot its tags at every restart, so this is a part of [131](131-rolled-back-while-running.md) that is left, and nothing new.
- **What would fix it.** A node would count the tags in the room that it keeps. They take at most about 7 MB for a group.
- **Test.** `TestALossInTheSecondOfTheSnapshotIsSeenAfterACheckpointThatWasShortOfRoom` is expected to fail. It runs a ledger, and no real nodes.
