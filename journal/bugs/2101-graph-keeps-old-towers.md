# 2101: A graph of a `Ranker` keeps its old towers

**Open.** A model that [tested the adapters](../tries-against-restarts-caches-and-held-loads.md#leads) saw it once. We repeated it on a real cluster when we checked the known issues against the journal.

**How it shows.** A graph that `make_fx` had made of a `Ranker` gave the old tower's score after a refresh, with no error.

**Cause.** The graph holds the tensors that it was traced with, and calls none of the `Ranker`'s code. Nothing refuses this tracer.

**Fix.** None was tried. Use `ranker.compile`.

**Test.** `test_a_graph_of_a_ranker_is_refused_or_follows_its_tower` is expected to fail.
