# A host whose card has room for twice its blocks never catches up

**Fixed.** Found by a model that [tried to break the rounds](../tries-against-stamps-and-rounds.md). No row was wrong. The bug came with `5e8da7a8`.

**How it showed.** One relay fed a host 100,000 rows a second of 128 weights, in four partitions. The blocks took 66 Mbit/s of the host's 130, and raw rows would have taken 218. After a pause of 30 s the host filled its card with round after round, and stayed 6 to 17 s behind until the run ended, 55 s later.
With six partitions and 125 Mbit/s, three partitions were still behind after 96 s. At `bbf1eae2` the first case caught up in about 25 s.

**Cause.** Four sessions of a connection went through their keys at once. Above 14 MB a second no tail is coded again, so each had a quarter of the card, which is less than its raw tail took. Each gave up its tail, ended its round in vain, and began another.
The test that had guarded against this had been eased, from a third of the connection's rate to a sixth.

**Fix.** If a round is in vain on a fast connection that has room for all blocks, its sessions go one at a time, until none is behind. The two cases then caught up in 35 and 35 s. The first four rounds are still wasted, which is why that is slower than it was.
We did not make it one at a time from the start, since there was no time to measure that at the full rate.

**What we got wrong.** We first went one at a time after any round in vain. Three simulations of thin cards then failed. On a fast card that its blocks alone filled, the lag rose from 14 to 29 s, since a partition that had caught up crowded out the rest.
With the two conditions those simulations pass, and that lag is 14 s again. A fast card with less than two and a half times the shortest blocks' rate may still never catch up. For rounded rows that is about a quarter to spare, but exact rows have no longer form. [Bug 1910](1910-standing-by-relay-falls-behind-on-a-full-network.md)'s fix has since made such a connection narrow.

**Test.** `TestSessionsWhoseTailsCrowdEachOtherOutCatchUpOneAtATime` has the rate of a third again. Without the fix, all 24 sessions stay behind. `TestSessionsGoOnTogetherWhereOneAtATimeWouldNotHelp` fails without either condition.
