# A salvage can prove a receipt by a fork that the log never saw

**Open.** It is what is left of [735](735-other-future-proves-a-receipt.md), and takes two disasters. The first is outside the promises.

- **How it shows.** Running origin machines are rolled back into a load, and go on in the same term. Before any override has renamed that term, the origin also loses this second future, as to a backup from before the load's end.
  A region that followed only the second future is salvaged. The log has neither future, so it cannot see the fork, and the salvage proves the receipt by its term.
- **Why it is not fixed.** A salvage has no tags. To distrust every salvage would have each ordinary rescue refuse the tables that were loaded since its backup.
- **What would fix it.** Feeds would carry the points that the log has confirmed, and a relay's folder, a salvage's files and its log entry would keep them.
- **Test.** `TestASalvageProvesNoLostReceiptThoughTheLogHasNeitherFuture` is expected to fail. It runs ledgers, and no real nodes.
