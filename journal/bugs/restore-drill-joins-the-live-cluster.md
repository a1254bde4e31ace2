# A backup that was started beside the live cluster joined it

**How it showed.** The origin's backup was started at other addresses, with new relays and a host, while the cluster ran. The drill's nodes connected to the live relays, and the live status counted the drill's host.
With relays of other names, the two origins took each other's catalogs for lost ones, and recorded up to a thousand new ones in 80 s.
Under a bound of 20 s, **a live reader got a value that only the drill had published,** from the drill's host, and the live origin came to list the drill's relays in place of its own.
With the live relays' names at other addresses, the drill's host joined in two runs of four.

**Found by** a tester of restores, on real processes. The wrong answer was shown later, by a drill that outlasted its bound.

**Cause.** A backup has the cluster's id, and its catalog has the relays' addresses. To the restored origin the new file is a change of relays, during which the old ones stay listed. Each node that learned the catalog called them.

**Fix.** Only the catalog has those addresses, so the origin keeps it to itself while it has them ([`newcomers.go`](../../internal/node/origin/newcomers.go)).
A node whose catalog names a relay that its file does not turns away every relay that has no catalog, until one of two things happens.

- One of the old relays calls. A relay calls only the origin of its own file, so this is no drill. In an ordinary change that takes a second.
- The change is over. With no old relay to confirm it, that takes the bound, as before. The catalog then has none of the old addresses.

A relay that has a catalog is admitted as ever, so a region can still show that it is ahead, and hand back a lost catalog.
To the cluster the rest is a cut between the origin and some empty relays, which no promise minds. The change no longer needs a report from relays that were turned away, and no promise rested on that report.

**Tests.** `TestARestoreDrillKeepsAwayFromTheLiveCluster`, `TestARestoreDrillServesItsOwnRowsAndMeetsNoLiveNode`, `TestARestoredOriginAdmitsNewRelaysOnceAnOldOneHasCalled`, `TestRelaysThatAreTurnedAwayTakeOverAfterTheBoundWithoutAReport`.
The drill that gave the wrong answer was run again, and no live node met one of its nodes.

**Cost.** The hello has two more fields, which an earlier release ignores. A drill with a node of that release is not kept apart.
If the origin restarts, and every relay of every region is on an empty folder at an address that its catalog lacks, they are turned away for the bound. They could not import before then, but now:

- a restored origin, which waits for every relay, takes no publish for that long either. An override ends that only if there is one region;
- nor does an origin of several regions that has restarted on its own folders, since it waits for some relay;
- they cannot list the plain hosts that are left, or pass on what those know of a loss;
- if the backup is older than a change to those very relays, the hosts cannot hand back the catalog that has it, so the region waits where it did not.

A relay that [stands in](../../docs/relays.md#replace-a-relay) for one in the backup skips all that.

**A hole in that fix,** found by a tester of it, on real processes. If the drill's file had a region that the backup lacked, that region was recorded at once. Its relays then passed for old ones, all were admitted, and the drill's host joined a live relay.
By the code, so would the relays of a region whose change ended before another's. Now, until an old relay has called, no new region is recorded and no region whose relays are turned away settles, while any region still has a relay that the files lack.
So a region that is added at such a time waits with the others. Tests: `TestADrillWithARegionThatTheBackupLacksKeepsAwayFromTheLiveCluster`, `TestNoRegionSettlesBeforeTheOthersWhileTheCatalogIsRefused`.

**Also tried against it,** with no find: all relays replaced while the origin was down, with the bound off; all lost in two regions, with an origin node killed during the wait; a restore with the bound off, ended by an emptied relay at an old address; and a backup from before a change of relays, where only a plain host knew of the later publish.
After the hole was closed, another tester tried a drill whose only region the backup lacks, which met no live relay; and one relay replaced in each of two regions while the origin was down, where the new ones were ready in 4 s.

**Not chosen.** A command that gives restored folders a new id helps only an operator who knows to run it. Telling nodes apart by their origin's addresses would part a region from its hosts after a real restore to new machines.

**Left.** A relay or host [on a copy of a live folder](drill-on-a-regions-folders.md) has the addresses already.
