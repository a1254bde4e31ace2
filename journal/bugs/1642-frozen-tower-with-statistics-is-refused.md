# 1642: A frozen tower with running statistics is refused at its restart

**Open.** It is a refusal, and loses nothing. The model that fixed [1640](1640-running-statistics-refuse-a-restart.md) found that this much is left.

**Symptom.** The two ranks of 1640 are still refused if none of that tower's parameters is trained.

**Cause.** Only its buffers change, so it looks like the bandit of [1590](1590-restart-resets-a-towers-buffers.md), whose buffers are all that it has learnt.

**Option, not built.** The digest of the whole model's parameters could speak for it. But then a restart that loads only the embeddings would reset a bandit beside them, unless the tower must also have been seen to be loaded.

**Test.** `test_a_frozen_tower_may_have_the_statistics_of_another_rank` is expected to fail.
