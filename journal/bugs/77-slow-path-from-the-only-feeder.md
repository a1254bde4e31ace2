# An origin node with a slow path was never found if no other had rows for that path

**How it showed.** One node's path to a shard that it alone fed, or to the region while it led the only group, carried an eighth of its due. Partitions passed the bound, and nobody was named.

**Found by.** The review that made the list of known bugs.

**Cause.** A node is sick only while another does better. The others had only probes to show, which are slower than a slow path.

**Fix.** A node whose rows the network has held up for three patiences, with nobody to compare itself with, *yields*: it hands its groups over without a verdict.
If its successor gets clearly more through, it is sick. If not, it takes the groups back, and waits longer before it tries again.

**Tests.** `TestASlowPathFromAnOriginNodeToOneShardCostsNoMoreThanItsDeath` and `TestASlowPathFromTheOnlyLeaderCostsNoMoreThanItsDeath` run real processes. The first has passed once without the fix.
`TestANodeThatAloneFeedsAShardSlowlyIsFoundByYielding` and `TestAShardThatIsSlowForAllMovesGroupsMoreAndMoreRarely` run on a fake clock.

**Cost.** A link or shard that is slow for every node, and that one node feeds, now moves that node's groups there and back: after a minute, and at last every 16 minutes. Reports have two new fields, which an older release ignores.

**What failed.** On a real slow path many seconds deliver nothing, or only the sibling's probes. While those counted in the node's favour, the yield came after 20 to 33 s, where 12 were meant. They now count for nothing.

**Not built.** Heavier probes. A node that leads nothing has only its floor, half a percent of the link, to probe with.

**Limits.** No node yields while another is sick, so that relays cannot keep two from leading. If the successor's path is as slow, the third node is not tried.
