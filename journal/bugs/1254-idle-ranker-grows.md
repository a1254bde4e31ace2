# 1254: An idle `Ranker` grew without bound

**Fixed.** A model that read the design suspected it, and one that tested the adapters measured 71 KB a refresh for 200 tensors.

**Cause.** Each refresh added to the lists of replaced weights and of guarded layers, and only a call pruned them.

**Fix.** A refresh prunes them too.

**Test.** `test_a_ranker_that_gets_no_calls_forgets_what_it_has_replaced`.
