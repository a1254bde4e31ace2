# A distributed checkpoint that failed to load had half a tower published

**How it showed.** Inside `with attach(...)`, `torch.distributed.checkpoint.load` met a missing file, or one Ctrl-C. The block's end published layers of two checkpoints, with no warning, and `load_dense` loaded them.

**Found by.** A tester of the clients.

**Cause.** PyTorch wraps every failure of that load in a `BaseException`. The mirror took all that is no `Exception` for a request to stop, and saw no sign that it had cut anything short.

**Fix.** Only `SystemExit`, `KeyboardInterrupt`, `GeneratorExit` and asyncio's `CancelledError` are requests to stop. All else is an error, which stops the mirror with its last changes unpublished.

**Test.** `test_a_distributed_checkpoint_that_fails_half_way_is_not_published`.

**Cost.** Another library's own `BaseException` for stopping no longer has the last changes published. The mirror logs that.
