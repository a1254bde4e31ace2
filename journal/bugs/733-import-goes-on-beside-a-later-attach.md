# An import went on writing over a table that a later trainer had made whole

**Fixed.** The author of [receipts](../receipts.md) had left it as a limit.

- **How it showed.** A trainer attached while an import was running. Its first publish made up for the import, as for a killed one. The table passed for whole, and `flush` succeeded, while the import replaced its rows.
- **Fix.** Nothing tells a killed import from a slow one, but either can be stopped. An import records its writer's epoch, and a trainer's beginning opens that writer in the epoch just above.
  Opening it in a new epoch would also have stopped any later import, since all have the same name by default.
- **Tests.** `TestATrainerStopsTheImportThatItMakesUpFor`, which failed first, and `TestATrainerLeavesALaterImportUnderAKilledOnesNameAlone`.
- **Cost.** An import fails if a trainer of one of its tables restarts meanwhile.

Two imports into one table under different `--writer`s may bring different shards, so they stop each other [only if one replaces it](775-whole-beside-a-slower-import.md).
