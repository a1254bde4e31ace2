# A cluster's id, and an origin that is behind its regions

Two faults were reproduced with real processes. A host that kept its folder while the cluster was made anew spread the old rows to the other host.
And three origin nodes on empty folders founded a cluster in under a second, whose first audit deleted the regions' rows. Both have one root: a cluster was known
only by a name in a file, and an empty disk was taken for a wish to begin.

## Who makes the id

| option | why not |
|---|---|
| A line in the configuration | The file is what gets reused. |
| The `init` command draws it and hands it to each node | Two commands that race, or one that is interrupted, leave nodes with different ids. It needs a commit protocol. |
| An entry in group 0's log | Raft's own connections must carry the id before there is a log. In an upgrade, a member of the old release skips an entry that it does not know, and would checkpoint without it. |
| **One node makes it, after all others have said that they have none** | Chosen. |

The node whose name sorts first makes the id under a lock and writes it down. The others keep asking around, and take it from whoever has it, which is also how an empty node rejoins.
So `init` has one step that changes anything, and racing it or repeating it is harmless. An upgrade is the same step, taken by itself once every origin node runs the new release.
Such an id begins with `upgraded-`, and only such an id may adopt a folder that has none.
We upgraded a cluster of `5d53c00` node by node, under a trainer and a reader, and no publish or lookup failed.

We first thought that having an id would be leave enough to found groups. With four origin nodes it is not: three empty ones take the id from the fourth,
which has no seat in their group and so cannot object, and they found that group anew. So the leave to found is a separate file, which goes once every group has had a leader.

## Whom an empty node believes

"Take the id from upstream" is not enough. An empty host has two relays, and one of them may be the node with the old folder. So a node says whether its id is *confirmed*:
for an origin node, that a second one holds it; for a relay, that it has met an origin node with that id. Only a confirmed id is taken. The same word lets a running
region find out that it is the one left over, and refuse at once and not at the bound.

A relay takes an id from a confirmed relay too, since a region may have no link to the origin.

## A lost file

A folder with rows and no `IDENTITY` used to be signed afresh, so deleting one small file would have made any folder pass for an old one, or an empty one.
The id is therefore also the *name* of a second file, which no flipped bit in a file's contents can reach, and is in the checksum label of each partition's file.

## A backup has the right id

Restore all three members from a backup, and nothing on the origin can tell. The old rule refused a region whose version was above the origin's.
Versions follow the wall clock, so that lasted until the next publish.

| option | why not |
|---|---|
| Remember in memory whom we refused | A publish before the relay reconnects, or a change of leader, defeats it. Kept only for a clock that ran ahead, where versions leave no gap. |
| Log a stop when a relay is seen ahead | One relay with a flipped bit would stop every region, and the trainer. Trust flows down. |
| A term beside each frontier, as in Raft's log matching | A restored group uses the same terms again. A random number for each term would work, but every checkpoint and message would have to carry it. |
| **Record the gap in versions at each election** | Chosen. Sixteen bytes an election, and it needs nothing that a relay did not already say. |

A restore begins with an election, so every lost version lies in such a gap, and a copy whose newest version is inside one has followed another log.

At first only the origin checked. That left a hole: with the relays wiped as well, the origin meets nobody who is ahead, and the audit reaches the hosts, which have the last copy.
So the newest eight gaps also travel down each feed, and a receiver checks itself.

At first we also checked the frontier and the mark each by itself. But the first gap of a cluster begins at zero, so a bit that flipped from one to zero in a relay's frontier,
which used to cost one comparison, would have locked that relay out. Only the higher of the two counts.

It does not stop publishes, for the same reason as the second option. And it misses a copy that holds lost rows only above its frontier and has restarted since, which takes a backup
younger than the region's lag. We thought of checking the highest version held, but a checkpoint from an older release can have a flipped version, which would then lock its region out.

## Getting the rows back

"The regions' rows are never deleted" is little use if they cannot be read: `Scan` refuses past the bound, as it must. We chose to read the folders offline, into an ordinary snapshot,
over a switch that lets a host answer while stale. That switch would have been one more way to break the fourth promise.
