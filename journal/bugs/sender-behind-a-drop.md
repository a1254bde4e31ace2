# A feed begins again and again while its sender has not heard of a drop

**Open.** No fix has been tried. It costs time and some of a link, and no right answer.

**How it shows.** A relay hears that a table is dropped, and is then fed by a sender that has not: a region that is behind, or an origin node that lags.
It logs "a block does not match the rows held", which [should never happen](../wrong-bases.md), and begins the feed again. That can repeat until the sender hears of the drop.

**Found by** `TestFaultsWhileTablesAreDroppedAndFilledAgain`, which fails with seeds 255 and 641 of the first 1,000. It has not been seen on real processes.

**Cause.** A session begins with the sender's [drops](../dropping-a-table.md), but the receiver does not tell its own. It ignores the table's old rows, while the sender counts on them as bases.
In both seeds the decoder found a base missing, so no wrong value was decoded, and nothing rested on the block's checksum.

**What might fix it.** A subscription could list the receiver's drops, and a receiver that hears of another could end the session. The sender would then use no row at or below a drop as a base.
Refusing such a sender instead would leave a region unfed while it is the only one in reach.

**Test.** `TestASenderThatIsBehindADropCodesAgainstNoRowThatItsReceiverIgnored` is expected to fail. Its control, without the drop, passes.
