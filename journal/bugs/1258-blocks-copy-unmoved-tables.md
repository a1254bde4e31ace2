# 1258: Blocks copy tables that no step has moved

**Open.** No answer is wrong. Found by a model that tested the adapters at `4783cbfe`.

**How it shows.** On `102c2244`, on crowded cores, the finder's step took 3.7 ms alone, 32.0 ms in a `mirror.step()` block, and 8.4 ms with a mirror and no blocks.

No fix was tried, since the losses and wrong answers came first. No test in CI shows it.
