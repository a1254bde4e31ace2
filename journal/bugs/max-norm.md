# A model with `max_norm` was served rows that were not renormalised

**How it showed.** It was found by reading. `freshet.torch.EmbeddingBag` claimed PyTorch's options, but neither stand-in had
`max_norm`. PyTorch renormalises a row when it is looked up, so a row that a step has taken past the norm is published so.

**Fix.** Both stand-ins take `max_norm` and `norm_type`, and apply them to the rows that they fetch. As with `mode`, the
ranker must give the trainer's.

**Test.** `test_the_stand_ins_renormalise_as_pytorchs_do`. **Cost.** None.

**Found by** the review that made the list of known bugs, as a lead without a test.
