# A restored origin acknowledges publishes while the only region that knows better is out of reach

**Fixed;** see the outcome below. When it was open, this file said: No fix is possible for what is left: a backup that is a snapshot of whole disks. One that was made by copying files is fixed.

**How it showed.** The origin was restored from a backup, and every region that was ahead of it stayed cut off for 10 s. That takes a cluster of one region, or another region, or a relay that was in touch until the backup, that answers and is not ahead.
Publishes were then acknowledged on the backup, and reads answered from it. An operator who went back to the newer folders lost those publishes.

**Found by.** The author of [the wait for a region's word](restored-origin-waited-by-the-clock.md).

**Cause.** The origin could not tell a backup from a loss of power. After that it must go on, since a region that is cut off may not stop publishes.

**Fix.** The folder itself can tell. Its file `ORIGINAL` holds that file's own inode number and time of birth, which a loss of power keeps and a copy does not. It is made anew each minute, so a backup shows even if it is written over the old files.
A node on a copy, or on an empty folder, does not let a group go on until **every** relay has spoken, and none says that it is ahead. No seal is needed for that, since no thief can make a folder a copy.
It is enough that [two members](one-member-vouches-for-two.md) are running and checked, or that the operator overrides. Until then the folder stays a copy, through restarts. `checking.go` has the rules.

**Tests.** `TestARestoredOriginWaitsForTheWordOfItsOnlyRegion`, `TestAnOriginOnCopiedFoldersWaitsForEveryRelayOrAnOverride`, `TestACopyOfAFolderIsToldFromTheOriginal`.

**Cost.** An origin that is moved to new disks all at once publishes nothing while any relay is missing, until an override. So too after each restart of the whole, on a file system whose inode numbers change from mount to mount.
One small file is synced each minute. A folder from before this release has no such file, and [counts as a copy](backup-from-before-the-mark.md).

**What is left.** A disk that is rolled back beneath its file system, as from a volume's snapshot, keeps its inodes.
Take a second world, in which the origin lost power at the moment of the snapshot, stayed down, and starts now with the same regions cut off. Every bit on its disks, every clock and every message is the same in both worlds, so it does the same in both.
In the second it must go on, or one region that is cut off stops publishes for all: `TestARestartedOriginWaitsForNoParticularRegion` requires that. So it goes on in the first.
`TestAnOriginOnDisksThatWereRolledBackWaitsForItsOnlyRegion` is expected to fail.

An operator can tell the worlds apart, and say so: copy `ORIGINAL` to a new file and rename that back, before starting a node on a snapshot.
If nobody has, what was acknowledged meanwhile need not be lost. It is on the folders that the operator puts aside, and `salvage`, `import` and `redelete` merge it into the newer ones:
`TestPublishesThatABackupAcknowledgedOutliveTheReturnToNewerFolders`. The newer folders cannot ask for that themselves, unless a relay has had a seal of it, in which case they halt in their turn.

**Outcome.** The promise that a cut-off region never prolongs a restart was given up, and the file `ORIGINAL` with it: [witnessing a cold start](../witnessing-a-cold-start.md). The test passes.
