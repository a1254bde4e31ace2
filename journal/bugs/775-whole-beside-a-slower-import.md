# A table passed for whole beside a slower import under another writer

**Fixed.** [733](733-import-goes-on-beside-a-later-attach.md) had left it as a limit. Writing its test showed three ways.

| how it showed | test, which failed first |
|---|---|
| An import that replaced the table ended the slower one's load, which then added 65,436 rows to a whole table. | `TestAnImportThatReplacesATableStopsASlowerOne` |
| The slower one was the one that replaced. It deleted some of the other's rows, and both succeeded. | `TestAnImportStopsASlowerOneThatReplacesItsTable` |
| The faster of two shards found no other rows yet, so hosts served the table without the second shard. | `TestImportsOfShardsGoOnSideBySideAndAreServedTogether` |

- **Cause.** Each took an import on record for a dead one, although nothing had fenced it.
- **Fix.** An import counts as running until its writer is fenced. A load now says at its beginning whether it replaces its tables. If either of two does, the later one fences the earlier (`Load.Stops`). A trainer is one such load.
- **Rejected on paper.** Fencing at the end of the replacing import leaves the rows that the other wrote after they had been compared. Fencing at every beginning would stop shards from loading side by side.
- **Cost.** Two such imports that begin in one turn stop each other. A first import that was killed under another writer keeps its table refused until it is run again, or the table is replaced.
