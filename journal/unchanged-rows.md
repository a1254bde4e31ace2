# A row that rounds to what is published keeps its version

**The problem.** On a grid, a trainer often publishes the bytes that a row already has. That should cost the links nothing.

| option | why not |
|---|---|
| The client drops the write. | It cannot know what the origin has: an import or another trainer may have written since. |
| The row gets a new version, and only that crosses. | A key and a version are still several bytes, and the row takes a place in every backlog. |
| The row gets a new version, and nothing crosses. | Hosts and the origin then differ in versions, and every audit would mend the row. |
| The leader drops the write before proposing. | An earlier entry that is not yet applied may change the row. |
| **Every member drops it when the entry is applied, and the row keeps its version.** | Chosen. |

These were reasoned, and only the last was built. A flag in the entry says that the rule applies, since members read a changed configuration at different moments.

**Replay.** An image runs ahead of its log, so a member that replays may compare with a newer row than the others did. That does no harm:
a newer row wins over the write anyway, and an older one is the very state that the others saw. `TestReplayOverAnImageThatRanAheadLeavesTheSameRowsUnchanged` publishes while an image is being saved.

**Retries.** Remembering each publish's unchanged rows would have put 64 lists for every writer into the checkpoints. None is needed: a row that is older than
the original publish was left alone by it. Only a row that has been written since gets another answer than the first time, the batch's version, and its bytes were the row's as of that version.
The lookup is made for every retry, because the precision may have become exact in between.

**Figures.** 50,000 unchanged rows of 256 bytes, beside ten that changed, put 0.05 bytes each on the link, heartbeats included.
The comparison is a second lookup. With no feeds, and entries of 20,000 rows, it takes applying a row from 280 ns to about 510. Exact tables do not pay it.
Making the comparison inside the merge should save most of that, and has not been tried.
