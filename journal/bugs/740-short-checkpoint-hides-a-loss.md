# A checkpoint that was short of room hid a loss within one second

**Fixed.** Found by a model that read the change which caused it. It needed running origin machines to be rolled back with their memory.

- **Cause.** Only a [version's own tag](../tags-around-a-silence.md) shows a loss that ends in the second of the snapshot. Those tags kept a node whose disk had filled from writing the checkpoint that lets it cut its log.
  So an image left them all out if its disk had no room to spare. That held for a checkpoint, and for the snapshot that another member fetches.
- **How it showed.** A member that started from such an image took the seal of the lost version for a good one, and did not halt. The tags never came back, since nothing can compute them again.
- **Rule.** An image leaves out only what can be recomputed, so it always has the tags. A node counts them in the room that it keeps. The image's summary is compressed, which on a small group saves more than the tags take. Older images, with plain JSON, still load.
- **Tests.** `TestALossInTheSecondOfTheSnapshotIsSeenAfterACheckpointThatWasShortOfRoom` and `TestANodeKeepsRoomForTheTagsOfItsVersions`. Both failed first. They run no real nodes. The rule has no mutant: half of those must be in the wiring, and one more in the core needs another there.

## What was tried

The tags had been dropped for `TestANodeWhoseDiskHasFilledStartsAgainAndCutsItsLog`, which is unchanged. Its disk overstates its room, so counting cannot help there. A start frees one round of log, 16 KB, and the next checkpoint must fit in that.

| option | outcome |
|---|---|
| Only keep the tags | A checkpoint took 15 to 16 KB before the disk filled, and more afterwards. The node exited about 40 times in 20 s. |
| Drop them, as before | 12.5 to 13 KB, most of it the writers' last 64 publishes as decimal JSON. It hides the loss. |
| **Keep them, and compress the summary** | 8 to 9 KB with every tag. Chosen. It uses gzip's fastest level, beside the log and not on the path of a publish. |
| Count the tags as rows in `Condition.Held` | Rounds are spaced by that, so the log grew with the tags, and `TestTheLogStaysShortWhileOneGroupOfANodeStandsStill` failed with 134 to 150 KiB against 128. So they count only in `Room`. |
| Keep a file of reserved room, or the tags in a file of their own | Not built. Either adds a file that backups, snapshots and quarantines would have to know. |

## What is left

If something else takes the last byte of a disk, a start frees at least 64 MiB of log, if the node has a round of it to give up. The largest group's rows and up to 7 MB of tags must fit in what is freed.
If they do not, the node exits and says how much room it needs. That costs time, and hides nothing.
