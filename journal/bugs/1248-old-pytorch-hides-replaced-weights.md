# 1248: With PyTorch 2.11, compiled code read replaced weights unseen

**Fixed.** A model that tested the adapters showed it, after [722](722-compiled-code-hides-replaced-weights.md) had foreseen it.

**How it showed.** A model kept a bias in a global list, and gave it to a function under `torch.compile`. Nothing raised after a refresh, and scores were off by 2.

**Cause.** That version lacks the switch by which one thread runs compiled functions as they are written.

**Fix.** Compiled code asks a function for its stance, on its own thread. Where the switch is missing, the `Ranker` wraps that function, and it answers "do not compile" inside a traced call, except for `torch.cond` and its kin.

**Tests.** `test_a_read_inside_a_function_that_the_model_compiles_raises` also runs with the switch taken away. At first those cases passed without the fix, because the model returned the compiled result itself, and an answer from nowhere is refused. It now adds one to that, and they fail without the fix. With PyTorch 2.11.0 itself, the tester's program was wrong before the fix, and is refused after it.

**The suite on 2.11.0,** with its CUDA build on the CPU, ran in part. The six files on caches, rankers and stand-ins gave 225 passes and 9 expected failures. About two thirds of 47 other files gave 534 passes and 8 expected failures before time ran out. Files that need TorchRec or the C library were left out.
One worker crashed inside PyTorch's `fully_shard`, as it entered a fake mode, in `test_a_sharded_module_is_refused`. That test passed alone, and the cause was not looked for.

**A second run on 2.11.0** had 17 minutes on three busy cores, and began with the files on caches, rankers and safe moments. Of 1,387 tests, 951 passed, 19 failed as expected, and the rest were not reached, but for one. That was a draft of `test_dead_mirror.py` with a wrong pattern, which passed on 2.11 once it was mended.
It did not reach the files from `test_rankers_and_receipts.py` on that are about releases, restarts, rollbacks, runs, sharding and TorchRec, among others. The C library's file was left out.
