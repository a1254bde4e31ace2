# A backup from before the upgrade was not seen to be a copy

**How it showed.** The origin's folders were copied with `cp -a` on release a173961, and the cluster was upgraded. One region went down, and the other received more publishes.
The origin was restored while that other was out of reach. After 10 s it answered reads from the backup, and acknowledged a publish. On a backup that this release had made, it waited.

**Found by.** A tester of upgrades and restores, on real processes.

**Cause.** A folder without [the file `ORIGINAL`](only-witness-out-of-reach.md) was taken for an original. Earlier releases make none, and a backup may leave it out.

**Fix.** Files that no mark speaks for count as copies, until their groups have been checked. In a rolling upgrade the running members give their word, and the folder is marked at once.

**Tests.** `TestFilesWithoutAMarkCountAsCopiesUntilTheyAreMarked`, `TestAnOriginOnABackupWithoutMarksWaitsForEveryRelay`.
The tests of rolled-back disks used to imitate one by deleting the file. They now leave a valid mark, as a volume's snapshot does.

**Cost.** If all origin nodes are stopped on an earlier release and started on this one, nothing is published until every relay has spoken, or until an override. That happens once.
Relays of a173961 must be upgraded before they can speak. Before, one region was enough, and an only region was not waited for.
The same wait falls on a rolling upgrade if the running members have no word to give: those of 294155b have none if they all restarted and have heard no whole region since.

**Left.** A node that still runs an earlier release judges its own folder as that release does, and is believed.
A backup without the file that is written over a folder in use [shows in other ways](backup-over-a-live-folder.md).
