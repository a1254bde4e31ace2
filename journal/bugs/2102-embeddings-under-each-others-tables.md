# 2102: `attach` takes two embeddings under each other's tables

**Open.** A model that [tested the adapters](../tries-against-restarts-caches-and-held-loads.md#leads) saw it once. We repeated it on a real cluster when we checked the known issues against the journal.

**How it shows.** A trainer restarted from its run's checkpoint, and listed two embeddings of one shape under each other's tables. `attach` raised nothing.

**Cause.** All of a run's tables share its name, so each embedding proves its descent for either table.

**Fix.** None was tried.

**Test.** `test_two_embeddings_under_each_others_tables_are_refused` is expected to fail.
