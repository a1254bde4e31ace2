# A ranker serves its own value of a buffer that is not persistent

**Open.** Found by a model that checked "What nothing records" in `docs/guarantees.md`. That page said that nothing can refuse it. But the mirror has the trainer's value at `attach`, and could publish a digest, as it does of integer buffers.
The digest would catch a scale that was set before `attach`, and a cache that the ranker has computed from untrained weights.

It was not built, since an exact digest would refuse sound rankers: a table of sines differs in its last bits between a GPU and a CPU, and after a cast. Publishing the values, and loading them, needs a new layout for such towers, and masks hold infinities.

**Test.** `test_a_ranker_refuses_a_buffer_that_is_not_persistent_and_had_changed_before_attach` is expected to fail.
