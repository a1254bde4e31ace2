# A feed begins again and again while its sender has not heard of a drop

**Fixed.** It cost time and some of a link, and no right answer.

**How it shows.** A relay hears that a table is dropped, and is then fed by a sender that has not: a region that is behind, or an origin node that lags.
It logs "a block does not match the rows held", which [should never happen](../wrong-bases.md), and begins the feed again. That can repeat until the sender hears of the drop.

**Found by** `TestFaultsWhileTablesAreDroppedAndFilledAgain`, which fails with seeds 255 and 641 of the first 1,000. It has not been seen on real processes.

**Cause.** A session begins with the sender's [drops](../dropping-a-table.md), but the receiver does not tell its own. It ignores the table's old rows, while the sender counts on them as bases.
In both seeds the decoder found a base missing, so no wrong value was decoded, and nothing rested on the block's checksum.

**Options.** Only the last was built.

| option | why not |
|---|---|
| Refuse such a sender | A region would go unfed while that sender is the only one in reach. |
| A subscription lists the receiver's drops, and the sender uses no base at or below them | It needs a new field, a new session for each drop that the receiver hears of, and a way round shared blocks. The doomed rows would then cross raw, which is more bytes. |
| **The receiver [skips the table's blocks](../../internal/feeding/feed/outdated.go) undecoded** | Chosen. The session's `Start` already shows that the sender is behind the drop, and such a sender has no row that the receiver would keep. |

Skipping a row that is newer than the drop would be a wrong answer. No sender should have one, but the receiver does not rely on that:
a session that has skipped a block ends if it promises a frontier above the drop, and the next one compares.

**Tests.** `TestASenderThatIsBehindADropCodesAgainstNoRowThatItsReceiverIgnored` and `TestRowsThatAreNewerThanADropArriveThoughTheirSenderNeverTellsOfIt`.

**Cost.** Nothing on the wire. The dropped table's rows still cross until the sender hears of the drop.
