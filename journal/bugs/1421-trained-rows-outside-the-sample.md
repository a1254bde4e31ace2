# 1421: A restart without a checkpoint replaced the live model, if no trained row was in the sample

**Fixed.** Lost data. A model that tested the clients found it.

**Symptom.** A model with a fixed seed had room for 300,000 items, and used 280. Its trainer restarted without its checkpoint, and `attach` published the seed's weights. The model then predicted 149 clicks of 280.

**Cause.** `attach` compared an even sample of 131,072 weights. None of those had been trained, so it concluded that nothing would change.

**Fix.** Weights with no other [proof](../proof-of-descent.md) are compared with the origin's in every row, before anything is published. Digests cover every row too.

**Test.** `test_one_trained_row_of_a_large_table_tells_a_checkpoint_from_a_seed`. Without the fix, `attach` raised nothing.
