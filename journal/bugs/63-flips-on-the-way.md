# A bit that flipped on a row's way into a store was served as published

**How it showed.** A bit was flipped between a client's request and the log, in a leader's entry while it waited for its quorum, and in a block that had been decoded.
Each time hosts served a value that nobody had published. In the first case it had been acknowledged, and no audit could mend it.

**Found by.** The review that made the list of known bugs.

**The cause.** The store made a row's checksum from whatever it was given. A publish had no checksum, an entry's was never checked, and a block's was let go before its rows were stored.

**The fix** is a chain, in which each checksum is made before the last is checked for the last time.

| from, to | checksum | on a mismatch |
|---|---|---|
| the client's batch, the leader's entry | `Rows.checksum`, made in Go and Python, and again for each part by a node that splits a `Publish` | `DATA_LOSS`. The client sends the part again, or fails it if its own copy is damaged. |
| the leader's entry, each member's ledger | a [seal](../../internal/publishing/group/checksum.go) on every entry, whatever its kind | It is sent again, or the member reloads. A node that was about to log it stops. |
| the ledger or a decoded block, the store | `row.Sum`, checked after the store has made its own, under the same lock | The copy is damaged, and repaired. |
| a row that was vouched for, in a refill or after an override, the store | `row.Sum` (`TestABitThatFlipsInARowThatWasVouchedForIsNotStored`) | The row is fetched as if it were missing. |
| the store, a block or a dense layer | each row is held to the store again after it has been coded | The same. |

A dense layer's checksum now covers its table, key and version too.

The Python client at first summed the copy that it sent, so a bit that flipped during that copy passed. It now sums a second copy, which costs one more
(`test_a_bit_that_flips_while_a_part_is_copied_from_its_batch_fails_the_checksum`).

**Tests.** These failed before: `TestABitThatFlipsBeforeTheLogIsNotAcknowledged`, `TestABitThatFlipsInALeadersEntryIsNotServed`, `TestAnEntryThatHasFlippedInMemoryIsNotStored`
and `TestABitThatFlipsBetweenDecodingAndStoringIsNotServed`. New are `TestMembersApplyNoEntryThatFlippedInAMessageOrInTheirCache`, `TestEveryFlippedBitFailsAnEntrysChecksum`,
`TestALedgerThatMissedAnEntryVouchesForNothing`, `TestABitThatFlipsWhileABlockIsMadeIsNotSent`, `TestADenseLayersChecksumCoversItsKeyAndVersion`, `TestARequestsChecksumCoversItsRows`
and `test_rows_that_arrive_damaged_go_again_unless_our_copy_is_damaged`.

**Cost.** 9 bytes for each request and for each entry between members, and nothing for a row between regions. Each member copies an entry once more.
Old and new took turns three times on a busy machine, with rows of 256 bytes, so these are rough. The cost to a sender, which finds and checks each row once more, was not measured.

| ns for each row | before | after |
|---|---|---|
| a publish of 2,000 rows: the client's checksum, the leader's entry, all its checks and its store, without Raft or disk | 448, 637, 704 | 926, 977, 1,023 |
| `BenchmarkReceive/exact` | 862, 1,023, 1,081 | 870, 959, 1,101 |
| `BenchmarkReceive/raw`, once | 431 | 468 |

**What we tried first** was to keep the seal in the log and in the entry on the wire. An older member would have skipped such entries without a word, in a rolling upgrade or after a rollback.

**What it left** was a batch before it is split, a publish's stamp, a rescue's rows and answers. Those [have checks now](flips-that-nothing-checks.md).
