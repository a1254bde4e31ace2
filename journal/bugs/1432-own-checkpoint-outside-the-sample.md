# 1432: The live run's own checkpoint was refused, if no trained row was in the sample

**Fixed.** A model that tested the clients found it.

**Symptom.** The model of [1421](1421-trained-rows-outside-the-sample.md) was mirrored with `initial=False`. Its restart from a named checkpoint raised "may have the very weights with which its training began".

**Cause.** The hash of a run's first weights covered only a sample, and no row of that had been trained.

**Fix.** That hash is gone. [A name, or a digest of every row, is the proof](../proof-of-descent.md).

**Test.** The last line of `test_one_trained_row_of_a_large_table_tells_a_checkpoint_from_a_seed` accepts such a checkpoint. Without the fix that test fails earlier, so only the finder's program has shown this refusal.
