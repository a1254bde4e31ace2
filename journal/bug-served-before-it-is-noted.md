# Hosts go backward if the origin loses what they served just before they crashed

**Open.** No fix has been tried. This is one of the windows that [bug 24](bug-24-backward-after-restore.md) left.

**How it shows.** A region serves a publish, and all its nodes crash within a second or two. The origin is restored from a backup that lacks that publish, and nothing else that the region's folders have noted.
No other region has it. The nodes start on their own folders, are fed the backup, and serve older versions than before.

**Cause.** A folder's file `known` is written each second, and holds marks, which come after the rows. So no folder knows of the publish.

**What a fix would take.** Once the nodes have crashed, this is [a restore that nobody knows of](bug-restore-that-nobody-knows-of.md). But here no folder was lost, so it could have been prevented:
a node could serve no version until its folder had noted it. That puts a sync before every new row is served, and a host with a slow or full disk would have to refuse.

**Test.** `TestNoHostGoesBackwardAfterItsRegionLostPowerAsItServedALostPublish` is expected to fail. In its control the power lasts two seconds more, and that passes.

**Found by** the author of the fix for bug 24.
