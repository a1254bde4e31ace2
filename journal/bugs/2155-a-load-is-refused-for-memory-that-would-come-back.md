# 2155: A load is refused for memory that the origin would give back

**Fixed.** Found by the model that [tested the check of memory](../tries-against-loads-and-the-origins-memory.md). It came with the fix of [bug 1957](1957-import-stops-halfway-for-memory.md).

**How it showed.** Three origin nodes each had a limit of 300 MB, which the kernel enforced.

- 125,000 rows of 1 KiB were exported and then deleted. The import of that export was refused for a minute, with the advice to delete rows. 102c2244 took it at once, in 3 s.
- 70,000 rows were rewritten behind a link of 10 Mbps, so that feeds held 39 MB of bases. An import of 30,000 other rows was refused, though its dry run had passed before the link filled. On a link that is always full, that would last. 102c2244 did no better on so small a node: it stopped halfway.

**Cause.** A node said only what it could take just then. Deleted rows keep their memory until the next compaction, and bases take what is free until rows need it.

**Fix.** A node also says what it would give back: its bases, and the values' room of its deleted rows. That counts before the first row of an import or a rollback, and when a reservation is weighed against trainers. Each write is still admitted by what is free at that time, so a wrong figure makes a load wait and kills no node. Both imports then finished, with peaks under 265 MB.

Our first try counted all of the feeds' memory. Its test showed that they gave back 11.5 of 16 MB, since entries stay until their rows are sent.

The leaders hear of a delete a second or two late, so an import that follows it at once can still be refused.

**Tests.** `TestANodeGivesBackTheMemoryThatItCallsReturnable` and `TestAMassDeleteCanBeUndoneBeforeItsMemoryIsBack`. Both fail if a node offers nothing.
