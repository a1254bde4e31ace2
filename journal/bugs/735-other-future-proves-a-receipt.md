# A salvage of a term's other future can prove a receipt

**Fixed,** in part by the fix of [766](766-fork-that-the-log-never-saw.md). The author of [receipts](../receipts.md) had noticed it. It needs running origin machines to be rolled back with their memory.

- **How it showed.** A load ends. The machines are rolled back into it, and go on in the same term. A region that has followed only this second future is salvaged, and no other.
  Its rows have passed the receipt's version under the receipt's term, so `freshet reopen` kept the receipt, though the load's last rows were lost.
- **A second way,** found while fixing the first. If the lost future went on to an election, no override renames the term. The log itself then proved the lost receipt, with no salvage at all.
- **Rule.** A point carries the tag of each version, and the log proves it only by that tag. A salvage has no tags, so it proves nothing by a term that an override has renamed, or in which the log has passed the point with another tag.
- **Cost.** 11 bytes for each group in each point of the catalog, and up to 64 points' moments in each image. After such a fork, a salvage of the right future proves nothing either, and `reopen` asks for `--force`.
  A point from before there were tags is judged by its term, as it was.

| option | outcome |
|---|---|
| Only distrust the renamed term | It passes the first test, but not the second way. And hosts would refuse every table that was first loaded in that term, which may be weeks long. |
| Let the log prove a point unless it has another tag | It forgets tags, and would then prove a lost point again. Not built. |
| **Require the tag, and note each confirmed point as its catalog is logged** | Chosen. The tag is recent then, and the note lasts as long as the point. So receipts from before the fork stand, with no salvage. |
| Begin a new term for each point | Terms alone would then be proof, for salvages too. But a history has room for 4,096 terms and a salvage for 256, so many imports would strand a region that was away. It was built later, with a limit, for 766. |

**Tests.** `TestASalvageOfATermsOtherFutureProvesNoLostReceipt`, `TestAForkThatNoOverrideHasNamedProvesNoLostReceipt` and `TestTheLogProvesItsOwnReceiptOfAForkedTermLongAfterwards`. They run ledgers, and no real nodes.
