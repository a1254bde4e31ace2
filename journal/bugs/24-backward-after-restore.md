# After a restore, relays and hosts went backward

**How it showed.** The origin was restored, and status said that it was behind. A relay that then restarted on an empty folder was fed the backup, and served it.
So did a plain host after a crash. If only hosts were ahead, `freshet override` found nothing to do.

**Cause.** The only memory of the lost history was in the rows of running copies. A restarted copy is restored on the origin's word that it has all that was published, and a restored origin says that falsely.

**Fix.**
- The origin logs the relays that are ahead ([bug 22](22-behind-origin-acknowledges.md)), and feeds nothing to their regions until an override.
- A relay's or host's folder has a file `known`, with each partition's newest mark. It is rewritten each second.
- A restarted copy is not restored while it has a *doubt*: a claim that it has not reached, from that file, from a subscriber of its region, or from a sender's `Progress`.
  By the last, the origin's witnesses reach a region that another region feeds. A host's claim binds only a relay that is not restored, and has no restored sibling.
- Relays tell the origin of their hosts' claims. Those stop nothing there, but give an override something to do, and the era to get above.
- A host on a full link took its lost rows for flipped bits if the restored origin was idle, since only its frontier was held against the marks. Its highest mark now is too.

**Tests.** `TestARelayDoesNotGoBackwardWhileItsHostSaysThatTheOriginIsBehind`, `TestAnOverrideTakesAHostForwardWhenOnlyHostsAreAhead`, `TestNobodyGoesBackwardOnceTheCopiesThatWereAheadAreGone`,
`TestAHostsFolderRemembersEnoughForItToRefuse`, `TestFaultsWhileTheOriginIsRestoredFromBackups`, `TestOneWitnessStopsItsOwnRegionAndNoOther`,
`TestAHostThatIsAheadKeepsItsRestartedRegionFromGoingBackward`, `TestALyingHostKeepsNoRestartedNodeWaitingWhileARelayIsRestored`.

**Cost.** A plain host now writes and syncs one small file each second while rows are published. `Subscribe` and `Progress` have a new field each.
A lying host can keep its shard's restarted nodes refusing if both relays restart at once, and a lying relay can stop its own region until an override.

**Left.** [No design can see a loss that nobody knows of](restore-that-nobody-knows-of.md). That includes a relay which becomes ready before the only host that knows can reach it.
And `known` trails what was served by a second or two, which is [a bug of its own](served-before-it-is-noted.md), fixed only in part.

**Found by** the audit, for the list of known bugs.
