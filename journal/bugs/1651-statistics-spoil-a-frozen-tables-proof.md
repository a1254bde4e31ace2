# 1651: A tower's statistics spoil the proof of a table that was frozen at the save

**Fixed.** It was a refusal, and lost nothing. The model that found [1650](1650-parameters-prove-buffers-that-were-not-loaded.md) found it. `4783cbfe` refuses it too.

**How it showed.** Embeddings were frozen for a warm-up, a checkpoint was saved, and they were then trained. A restart loaded that checkpoint without its `_metadata`, called the model once in training mode, and attached. `attach` refused the embeddings.

**Cause.** A table that had not changed at the save is proved only by the digest of the whole model, which includes the tower's buffers.

**Fix.** A save also records that digest without the buffers, if some parameter has changed since `attach`. Otherwise a seed would draw it again. It proves only a table that has no buffers, so [1650](1650-parameters-prove-buffers-that-were-not-loaded.md) stays closed.

**Test.** `test_only_trained_parameters_speak_for_a_table_that_was_frozen_at_the_save`. Its first case was seen to fail without the fix. The second holds that a seed is still refused.
