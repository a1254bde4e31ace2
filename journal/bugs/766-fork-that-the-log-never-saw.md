# A salvage can prove a receipt by a fork that the log never saw

**Fixed in part.** It was what was left of [735](735-other-future-proves-a-receipt.md), and took two disasters. The first is outside the promises.

- **How it showed.** Running origin machines are rolled back into a load, and go on in the same term. Before any override has renamed that term, the origin also loses this second future, as to a backup from before the load's end.
  A region that followed only the second future is salvaged. The log has neither future, so it could not see the fork, and the salvage proved the receipt by its term. A salvage into a new cluster compared only versions.
- **Rule.** A point begins a term of its own in each group, after the load's last row. Its id is random, and mixed with the tag of the log's newest version. So every future of that term has the load's rows.
  A salvage proves a tagged point only by such a term. Feeds, folders, exports and salvages carry terms already, so none of their formats has changed.
- **A new cluster** gets the same rule, when the salvage is written. It still goes by versions alone where the salvage's history does not reach back to the point, or where an override has come since, whose `reopen` judged the receipt.
  No evidence is left in the first case, and `TestASalvageOfAnotherFutureIsNotWholeThoughItsHistoryIsShort` is expected to fail.
- **Limit.** A history has room for 4,096 terms. After 1,024 terms in as many hours, one point an hour gets a term. No salvage proves the others, so a rescue opens their tables or refuses. With a load in every minute, a history lasts for over two months.
- **A fork must still show.** An override renames no term if the lost future went on to another, and now every load does that. So a point's term shares 23 bits of its id with the one before.
  If both of two histories go on under one leader from where they part, `LastShared` takes their whole last common term for lost.
- **Cost.** One more log entry in each group for each point. A cluster that loads often now fills its history, and the checksum of 4,096 terms took 4 µs on a busy core. The origin makes a few of those for each entry that takes a version; that was not measured under load.
  A salvage's log entry keeps all of its terms in place of 256, and a page of a listing has 64 in place of 16. A point from before there were tags is judged by its term, as it was.

| option | outcome |
|---|---|
| A salvage proves only the receipts that its folder's catalog had | Unsound. Catalogs travel apart from rows, so a folder can have one future's catalog and the other's rows. Not built. |
| A salvage proves nothing without the operator's word | Every ordinary rescue of a table that was loaded since the backup would need one more step. Not built. |
| Feeds, folders, exports and salvages carry the confirmed points | It needs no limit, but changes every one of those formats. Not built. |
| **A term for each point, within a limit** | Chosen. |

**Tests.** `TestASalvageProvesNoLostReceiptThoughTheLogHasNeitherFuture`, `TestAPointsOwnTermTellsWhichFutureASalvageHas`, `TestASalvageIsWholeOnlyByItsReceiptsOwnFuture`,
`TestALeaderThatWentOnInTwoWaysSharesNothingOfThatTerm` and `TestALoadInEveryMinuteLeavesTwoMonthsOfHistory`. None rolls back real nodes. The cluster tests of ordinary rescues pass only if points get their terms.
