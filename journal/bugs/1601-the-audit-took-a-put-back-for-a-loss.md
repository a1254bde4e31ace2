# The audit took two put-backs for rows that a rescue had lost

**Fixed, in the audit.** Freshet lost nothing. A model that worked on rescues met it in `lifecycle --seed 1`, and another model read the record.

**How it showed.** The checker `rescued` said that the origin, after a rescue, lacked the values of two receipts.

| row | the winner | the receipt, from an overlapping call | what the origin answered before the backup |
|---|---|---|---|
| `exact/6388` | version …014, sent at 457.52 s | …017, sent at 457.49 s; both ended at 457.58 s | the winner's bytes at …018 |
| `steered/2166` | …028, sent at 483.59 s | …035, sent at 483.59 s; both ended at 483.92 s | the winner's bytes at …036 |

The rescue kept those bytes in both rows, and no answer ever had a loser's.

**Cause.** The checker took each row's highest receipt for its state. Since [tickets](../tickets.md), that can be of a write which lost its row.

**Fix.** It uses the rule that the check of rollbacks already had. The two calls must be of different writers and overlap, no other write may lie between them, and nobody may have seen the loser's value. The same record then passes every checker.

**Test.** `TestARescueMayLackAReceiptsValueOnlyIfThatWriteMayHaveLostItsRow` failed its two allowed cases before. Its four others are still breaches.
