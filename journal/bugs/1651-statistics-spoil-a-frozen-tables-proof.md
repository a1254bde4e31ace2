# 1651: A tower's statistics spoil the proof of a table that was frozen at the save

**Open.** It is a refusal, and loses nothing. The model that found [1650](1650-parameters-prove-buffers-that-were-not-loaded.md) found it. `4783cbfe` refuses it too.

**How it showed.** Embeddings were frozen for a warm-up, a checkpoint was saved, and they were then trained. A restart loaded that checkpoint without its `_metadata`, called the model once in training mode, and attached. `attach` refused the embeddings.

**Cause.** A table that had not changed at the save is proved only by the digest of the whole model, which includes the tower's buffers.

**A likely fix,** which was not tried: record that digest without the buffers too. No test shows this yet.
