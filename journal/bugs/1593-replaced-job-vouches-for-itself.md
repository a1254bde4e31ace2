# 1593: A sharded job that was replaced made its checkpoints its successor's

**Fixed.** Lost data. A model that tested restarts of trainers found it. `4783cbfe` accepted that checkpoint on both ranks.

**Symptom.** A TorchRec job of two ranks was replaced with `other_run="replace"` while it waited for data. It was restarted from its own checkpoint. Rank 0 was refused, but rank 1 overwrote its half of the new run's rows.

**Cause.** Only rank 0 said which run its proofs were for, since the others may attach before it has named one. When rank 1 stopped, it recorded its name and its last digest for whichever run the table had by then.

**Fix.** Every rank says which run it means. The others ask the origin for that after their first update, by when rank 0 has attached. With `other_run="replace"`, a sharded `attach` therefore waits until its tables are opened, however long the origin is away.
A broadcast of the name would be exact, but `attach` is no collective unless a table is sharded by column.

**Test.** `outlive_the_run`, in `test_every_rank_of_a_sharded_model_tells_a_checkpoint_from_none`. Without the fix, `attach` raised nothing.
