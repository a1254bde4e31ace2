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
| Remember in memory whom we refused | A publish before the relay reconnects, or a change of leader, defeats it. Kept only for copies that know no terms. |
| Log a stop when a relay is seen ahead | One relay with a flipped bit would stop every region, and the trainer. Trust flows down. |
| Raft's term beside each frontier | A restored group uses the same terms again. |
| Record the gap in versions at each election (`aba8085`) | Built first, and lost: see below. |
| **A random id for each term, kept by every copy** | Chosen. It is Couchbase's failover log, and close to PostgreSQL's timelines. |

**How the gaps lost.** A restore begins with an election, so we reasoned that every lost version lies between the last version of one term and the first of the next.
That needed nothing in a relay's checkpoint, which is why we preferred it to ids. But it holds only if clocks run forward. An audit stepped the origin's clock 25 s ahead for 8 s, and restored
a backup from before. The lost versions then lay *after* the gap, among those of the new term. A region that returned 30 s later was fed, served lost rows up to 138 s stale under a bound
of 20 s, and gave 377 answers that went backward. An override that was itself lost did the same: the next one began the same era, below the region's rows, and status said that all was well.

**Ids.** A leader names its term in the log before it proposes anything else. The entry takes no version, so a member of an older release can skip it. Two copies
compare the term of the lower of their highest versions. That one rule covers a receiver that is behind, a sender that is behind, and a deposed leader.
It costs about 30 bytes each way at the start of a session, and about 15 for each term that a receiver has missed.

- **A term counts only from its first version.** Otherwise a backup that lacks nothing but an election would be taken for a loss.
- **Every hop checks.** With the relays wiped as well, the origin meets nobody who is ahead, and the audit would reach the hosts, which have the last copy.
- **A copy takes the history of whoever raises its highest version,** even an empty one. Keeping the old one would date rows from an older release to a term that had ended, and lock the copy out.
- **An override covers only receivers below it,** never senders. A host on a lost override would otherwise take the restored origin for a sender that is behind, and its marks for proof.
- **The next era is above any that a refused relay reported,** by at most eight, since that is a relay's word and there are only 1,844.
- **An idle restored origin has no term to show.** A host that is ahead of it took its own rows for flipped bits, since later marks were below them, and would have discarded the last copy. It now tells the two apart by its frontier.

A loss does not stop publishes, for the same reason as the second option. An override still does not begin for hosts alone: the origin does not hear from them.

## Getting the rows back

"The regions' rows are never deleted" is little use if they cannot be read: `Scan` refuses past the bound, as it must. We chose to read the folders offline, into an ordinary snapshot,
over a switch that lets a host answer while stale. That switch would have been one more way to break the fourth promise.
