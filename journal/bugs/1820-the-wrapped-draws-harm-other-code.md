# 1820: The wrapped draws slowed and broke other code

**Fixed in part.** Found by a model that tested [the fix of 1750](1750-reset-model-replaces-the-live-one.md), which had caused it.

**How it showed.** A process imported `freshet.torch` and loaded a checkpoint. It needed no mirror.

| | `bbf1eae2` | `70dc1d70` | after the first fix |
|---|---|---|---|
| a draw of 512 numbers, beside a loaded model of 1,000 layers | 3.7 µs | 4,260 µs | 5.4 µs |
| building a second model of 1,000 layers, all of one size | 0.07 s | 12.4 s | 3.0 s |
| `torch.jit.trace` of a module that draws noise | works | raises | works |
| a draw on a nested tensor | works | raises | works |
| a `__torch_function__` that looks for `Tensor.normal_` in a table made at import | finds it | silently misses it | finds it |
| pickling `Tensor.normal_` | works | raises | works |
| a draw on a subclass of `Tensor`, compiled with `fullgraph=True` | works | raises | **raises** |
| `torch.Tensor.normal_(x)`, compiled with `fullgraph=True` | works | works | **raises** |

Each time is of one run, on a busy machine. Beside three other jobs on four cores, the second model took 8.1 s with the fix.

**Cause.** Every draw asked every named weight for its shape. And PyTorch gives `__torch_function__` whatever the class has under the method's name, which had become the wrapper.

**Fix.** Watched parameters are listed by their number of elements, so a draw looks only at those of its own size. The wrapper is a descriptor, which on the class gives PyTorch's own method. A draw through the class is therefore no longer heard.

**What that left.** Dynamo looks into the class without the descriptor's help, and breaks its graph in the last two rows. The last is new with this fix: a rare error was preferred to a silent miss. Giving the descriptor `__eq__`, `__ne__` or `__call__` turned those breaks into internal errors, even without `fullgraph`.

**Tests.** Four in `test_draws.py` failed without the fix. `test_a_draw_can_be_compiled_under_a_default_device` guards what worked before.

**A second fix.** Dynamo's own callbacks take the wrappers off the class while it compiles, and put them back. Its guards see PyTorch's method either way, so nothing is compiled twice. Both cases of `test_any_draw_can_be_compiled_as_one_graph` were expected failures, and now pass.
A draw on another thread is not heard during a compilation. `torch.compiler.reset` drops the callbacks, until the next load of a checkpoint or end of a mirror, so `test_any_draw_can_be_compiled_after_a_reset_of_the_compiler` is expected to fail.
