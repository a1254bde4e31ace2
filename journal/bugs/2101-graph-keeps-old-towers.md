# 2101: A graph of a `Ranker` keeps its old towers

**Fixed.** A model that [tested the adapters](../tries-against-restarts-caches-and-held-loads.md#leads) saw it once. We repeated it on a real cluster when we checked the known issues against the journal.

**How it shows.** A graph that `make_fx` had made of a `Ranker` gave the old tower's score after a refresh, with no error.

**Cause.** The graph holds the tensors that it was traced with, and calls none of the `Ranker`'s code. Nothing refuses this tracer.

**Fix.** `torch.fx.symbolic_trace` of a module around a `Ranker` had the same fault. A call under either raises, as one under `torch.export` does. PyTorch's `get_proxy_mode` was tried first. It reads a stack that all threads share, so an export on one thread would have failed the calls of the others.

**Test.** `test_a_graph_of_a_ranker_is_refused` failed without the fix, for each tracer. It replaces `test_a_graph_of_a_ranker_is_refused_or_follows_its_tower`, which allowed either outcome.
