# A mesh refuses while a region changes its relays

**Fixed.**

**Found by** a model that read the journal for known faults.

**How it showed.** In every run of the simulation, the neighbour refused for 7 s under a bound of 6, with a quarter of the link to spare. [The earlier tries](full-mesh-changes-relays.md).

**Cause.** The new relay had no bases for its neighbour, so the whole backlog crossed uncoded. The same happened whenever an import passed between two living relays, as when one came back.

**Fix.** Once the new importer has compared with the neighbour, it [asks its siblings](../../internal/feeding/replica/succession.go) for that region's bases.
Each comes with the span of versions for which it was the row's value. It is [added to an entry](../../internal/feeding/feed/handover.go) only if the neighbour's version is in that span.
No floor or version is taken from the sibling, so no promise rests on the handover, and a wrong base fails a block's checksum.

**What failed.** The handover alone gained nothing: the change was over 0.2 s after the job had passed, and with it the old relay's sessions. So the last stage now waits while an old relay reports that it has bases.

**Cost.** That wait is at most a bound. A relay that has stopped importing keeps its feeds for up to half a target, where it kept them for a tenth. The messages are sent only when asked for, so the feed protocol keeps its number.
The bases of a relay that dies are still lost, and links need slack for that.

**Tests.** `TestAFullLinkBetweenRegionsMeetsTheBoundWhileItsSenderIsReplaced` fails without either part. See also `TestASuccessorIgnoresBasesThatItsReceiverNoLongerHolds` and `TestAnOldRelayStaysUntilItHasHandedOverItsBases`.
In one run of the lab, a full mesh of two regions went from one shard to two. The last stage took 9 real seconds, and nothing was refused. That was not played without the fix.
