# 1901: Threads compiled one graph many times, or deadlocked

**Fixed** for `ranker.compile`. A model that [tested rankers](../tries-against-mirrors-and-rankers.md) had seen the first fault, and not found its cause.

**How it showed.** Threads that made their first compiled calls together compiled one graph up to eight times, and then raised under `fullgraph`. Ten threads in two modes of autocast also hung for good, in two runs of two, with plain PyTorch 2.14 and no `Ranker`.

**Cause.** Each thread that has missed PyTorch's cache waits for the compiler's lock, and then compiles without looking again. In the hang, one thread was leaving `autocast` while the compiler ran an operator on fake tensors. They probably take the lock of autocast's cache and the interpreter's in opposite orders.

**Fix.** While any thread compiles, a call runs uncompiled. A compiled call has autocast's cache off. Five rankers under the same ten threads then compiled at most twice each, and none raised or hung.

**Left.** `torch.compile(ranker)` is PyTorch's own call, and has both faults.

**Test.** `test_a_call_neither_waits_for_a_compilation_nor_repeats_it` failed without the fix.
