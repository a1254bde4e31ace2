# 1431: Updates by hand to an embedding under `max_norm`, or to a buffer, stayed unpublished with no error

**Fixed.** A wrong answer. A model that tested the clients found it.

**Symptom.** A factor model with `max_norm` was trained by `weight -= grad`, and a bandit kept its estimates in a buffer. Neither had an optimizer or blocks. After 70 s hosts still served the weights of `attach`, and nothing had raised.

**Cause.** The watchdog left out every tensor that a forward pass may change.

**Fix.** While no optimizer is listed or has stepped, it also watches all buffers but those of PyTorch's normalisations. After a backward pass it watches such embeddings too. Both programs now raise after 20 s, and ask for blocks.
An embedding under `max_norm` that is solved for with no backward pass still looks like one that is only being read. Its changes wait for a block, a mark or a flush. [1594](1594-watchdog-and-max-norm.md) has since mended that.

**Test.** `test_updates_by_hand_raise_under_max_norm_and_in_a_buffer`. Without the fix neither case raised.
