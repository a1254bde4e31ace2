# 2102: `attach` takes two embeddings under each other's tables

**Fixed.** A model that [tested the adapters](../tries-against-restarts-caches-and-held-loads.md#leads) saw it once. We repeated it on a real cluster when we checked the known issues against the journal.

**How it shows.** A trainer restarted from its run's checkpoint, and listed two embeddings of one shape under each other's tables. `attach` raised nothing.

**Cause.** All of a run's tables share its name, so each embedding proves its descent for either table.

A second model found it too, and showed that `4783cbfe` refused it. Two frozen embeddings had another way in: their proof is a digest of the whole model, which took its tables in any order.

**Fix.** A checkpoint now carries a name that is made of the run's and the table's, and the digest of a whole model binds each part to its table. Drawing a run for each table was rejected, since a run lasts until it is replaced, so no existing cluster would have gained.

**Cost.** Checkpoints of 102c2244 carry the run's own name. They are still taken, and so can still be swapped. A restart that loads one table's weights into another's module on purpose now needs `other_run="replace"`.

**Test.** `test_two_embeddings_under_each_others_tables_are_refused` failed without the fix, with trained and with frozen embeddings. It also attaches them the right way round.
