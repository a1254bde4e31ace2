# Hosts go backward if the origin loses what they served just before they crashed

**Fixed;** see the outcome below. When it was open, this file said: It is fixed where the relays' disks are well, their connections to the origin are not new, and the relays come back on those disks. Three cases are left. This is one of the windows that [bug 24](24-backward-after-restore.md) left.

**How it showed.** A region serves a publish, and all its nodes crash within a second or two. The origin is restored from a backup that lacks that publish, and nothing else that the region's folders have noted.
No other region has it. The nodes start on their own folders, are fed the backup, and serve older versions than before.

**Found by** the author of the fix for bug 24.

**Cause.** A folder's files `known` and `seals` were written each second, after the rows were served. So no folder knew of the publish.

**Fix.** Every frame that brings a relay rows comes with the origin's [seal](../../internal/feeding/replica/seals.go) of a version at least as high, or after it.
- A relay now syncs its seals before it takes in such a frame. So it serves and passes on no version that its folder does not know of.
  It [reads on](../../internal/network/link/sealed.go) meanwhile, and one [save](../../internal/node/regional/seals.go) serves all the frames that have come, on all connections.
- After a start those seals are [doubts](../../internal/feeding/replica/doubts.go), which the relay passes on to its hosts. Showing them to the origin is not enough, since that may feed the relay before it has judged them.
  A seal that another relay passed on may be false, so it binds only until the origin has sent one of its own.
- The origin sent no seal from the arrival of any of a relay's claims until it had judged them, and went on feeding rows. A tester of this fix found that by reading.
  Now only a connection's first claims hold seals up.

No message or file has changed. An origin from before there were seals gives no such protection, and nor does a relay that has not been upgraded.

**Tests.** `TestARegionThatIsKilledAsItServesALostPublishDoesNotGoBackward`, `TestNoHostGoesBackwardAfterItsRegionLostPowerAsItServedALostPublish` (whose origin now seals, as a real one does),
`TestRegionsThatLostPowerAsTheyServedALostPublishWaitForTheOperator`, `TestASealThatWasPassedOnKeepsARestartedRelayWaitingOnlyIfItIsTrue`,
`TestRowsComeWithTheirSealJustAfterARelayHasRepeatedItsClaims`, `TestFramesWaitInOrderForTheSaveOfTheirSeals`, `TestAFrameWaitsForASaveThatBeganAfterItCame`, `TestNoFrameWaitsForADiskThatHangsOrFailsUntilItIsWell`.

**Cost.**
- At each relay on its way, a row waits for up to 20 ms and a sync or two, and never over 0.2 s for the disk. In one run on one machine, the median time from an acknowledgement to a host's answer went from 5 ms to 24.
- While rows are published, a relay replaces a small file up to 50 times a second, where it did so once. In that run it wrote 230 KB a second in all, against 80, without the file system's own journal.
- A relay copies each frame from upstream once more, and may hold 4 MB of them for each connection. So a connection carries at most 4 MB for each save: by arithmetic 200 MB a second, and as little as 20 to 40 on a disk that takes just under 0.1 s.
- A relay that restarts with a false seal from another refuses until it has reached the origin.

**What is left.**
- *The relays' disks are slow, full or read-only.* That must stop nothing, so frames wait for no save that has failed or taken 0.2 s, and the relay logs that. A pause of the process can count as such a save.
  No fix is possible while a relay serves without its disk. Take a second world, in which the backup is the origin's newest state, and the whole cluster lost power just before the publish.
  No folder was written in between, so all are the same in both, and in the second the region must become ready. `TestNoHostGoesBackwardAfterRelaysWithFullDisksServedALostPublish` is expected to fail.
- *The relays that had the publish lose their folders, or stay away* until a sibling that never had it has restored the host. The host's own folder does not know yet, so this is then [a restore that nobody knows of](restore-that-nobody-knows-of.md).
  Plain hosts could note ahead as relays do. That was not built: they get no seals, cannot ask the origin whether one is true, and thousands of them would each sync 50 times a second.
  `TestNoHostGoesBackwardAfterItLostPowerAndItsRelaysTheirFolders` is expected to fail.
- *A relay has only just reconnected.* Rows come without a seal on a new connection, until the origin's next look at the relay's first claims. A relay that has restarted serves nothing yet, but one that has reconnected does.
  No fix has been tried. The leader could hold a connection's rows back until that look. `TestRowsComeWithTheirSealJustAfterARelayHasReconnected` is expected to fail.
  It shows the missing seal, on the protocol alone. Nobody has made a real host go backward this way.

**Not built.** A folder could note once that it is open, and may know more than it says. But that note is the same in both of those worlds, so the region would need an override after every loss of power that took the origin too.

**Tried against it.** A tester ran the audit once each, on overloaded cores. `power`, `full-disks`, `thin`, `restore`, `restore-salvage`, `newer-folders`, `elections`, `override` and `override-ahead` held.
In `failing-disks` only a relay whose disk failed as it started exited. `upgrade` and `change-relays` reported hangs and no convergence, and `change-relays` failed lookups. Builds took their cores for a part of both runs. Neither was repeated, so the cause is not shown.

A second tester found nothing against the sealing of rows while repeated claims wait, by reading it and by 15 runs of the test of a killed region. Its own test fails without it.

**Outcome.** All three cases are closed by [witnessing a cold start](../witnessing-a-cold-start.md). A leader feeds no connection that it cannot seal for. Rows from the origin wait for any disk, and a full one gives up its seals. Relays that are missing or emptied hold the origin up. The three tests pass.
