# The PyTorch adapters passed over state that no row carries

**Found by.** A tester of the clients, who attacked the fixes for bugs [3](03-unpublished-rows.md) and [5](05-load-dense.md).

**How it showed, and why.**

- Rows were published half way through a step. A subclass that calls `super().step()`, or a wrapper such as Lookahead, has
  a step inside its step. PyTorch calls the hooks for both, and the mirror took the inner one's end for the outer one's.
- An embedding that was pruned or given another parameter after `attach` was mirrored as if it were only its weight. So was one
  with a buffer that maps ids to slots, and one whose weight differs at each reading. Only `attach` checked, and not for the last two.
- `load_dense` took any single integer for a counter, though it may choose how many layers run.
- `load_dense` succeeded with wrong weights if two of the ranker's tensors shared memory, and left the module half loaded if one was expanded.

**Fix.** A step ends with the outermost call, which the hooks find on the stack: a count would stay up after a step that raises.
An embedding is checked each time that it is read, buffers too. Only BatchNorm's count of batches may differ between trainer and
ranker. `load_dense` compares the module with what it wrote, and undoes its writes if they differ or one fails.

**Tests.** `python/tests/torch/test_hidden_state.py`. Of its 16 cases, 14 fail without the fix.

**Cost.** `load_dense` holds one more copy of the module while it runs. A module with a counter of its own must register it with
`persistent=False`, and one with a single integer has another digest than before: upgrade its trainer and rankers together.

**Not covered.** A wrapper whose own step calls no hook is [another bug](wrapper-without-hooks.md).
This entry used to say so of a compiled outer step too. `test_a_compiled_step_lasts_beyond_the_step_inside_it` shows otherwise, for the PyTorch that the tests use.
Of parametrizations that differ at each reading, only PyTorch's own are recognised.
