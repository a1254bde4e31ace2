# An override could begin an era past the last

**Fixed.** Found by reading. A resume was refused near the last era that a version can hold, but an override was not. After about 1,844 eras, versions would have wrapped around and gone backward.

- **Rule.** Nothing begins an era unless so many are left as its kind must spare: 100 for a resume, 50 for an override, and none for an entry that is being applied. See `lineage/eras.go`.
- **Why twice.** An override changes the membership before its entry is applied, so a refusal of the entry alone would leave it half done. The node therefore refuses the command.
  Its 50 eras are for entries that are already on their way, each of which takes up to 9. The ledger's own check keeps versions from wrapping whatever is logged.
- **Tests.** `TestNoEntryBeginsAnEraPastTheLast` runs a ledger, and `TestAnOverrideIsRefusedBeforeTheErasRunOut` three nodes. Both failed first.
