# 1640: A tower with running statistics was refused at its restart

**Fixed.** It stopped a sound program. A model that tested [the fix of 1590](1590-restart-resets-a-towers-buffers.md), which caused it, found it.

**Symptom.** Two TorchRec ranks trained a tower that normalises its inputs by a running mean in a buffer. They saved with `torch.distributed.checkpoint`, and were killed. At the restart `attach` raised `ValueError` for that buffer.
A single trainer was refused too, if it called its model in training mode between `close` and its save, or between a load from safetensors and `attach`. All three ran before that fix, and on `4783cbfe`.

**Cause.** The buffer had become part of the tower's digest. But each rank updates its own copy, only rank 0 records the digest, and a distributed checkpoint takes each replicated tensor from any rank.

**Fix.** A save also records the digest of the parameters alone, if they have changed since `attach`. That proves the buffers too, but not one that `load_state_dict` was seen to leave out. The towers of 1590 train no parameter, so they are still refused without their checkpoint.

**Cost.** Such a tower records two digests at each save, so the origin remembers half as many of its checkpoints. A program that copies a checkpoint's trained parameters by hand, and not its buffers, is accepted, as on `4783cbfe`. [A frozen tower](1642-frozen-tower-with-statistics-is-refused.md) is still refused.

**Test.** Without the fix, `test_a_checkpoint_may_have_the_statistics_of_another_rank` failed in both its cases. The three programs now restart.
