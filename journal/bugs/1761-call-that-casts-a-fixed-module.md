# 1761: A `Ranker` failed if its model cast a fixed module in each call

**Fixed.** A model that tested [the second fix of 1622](1622-more-updates-of-a-cast-buffer-undone.md) found it. With `bbf1eae2` these programs work.

**How it showed.** A model called `self.encoder.to(x.device)` in `forward`, and the encoder was in `fixed`. Compiling or exporting it raised an error of PyTorch's. With a cast to another type, eager calls were refused too, for reading a tensor outside the model.

**Cause.** The wrapper of `nn.Module._apply` also heard casts inside a call. The compiler traced its bookkeeping, and the shared cast that it kept looked like a cache that the call had made.

**Fix.** It leaves out a cast inside a `Ranker`'s call, and one that the compiler traces. Those belong to that copy of the model, as they did before.

**Test.** Five of the six cases of `test_a_call_may_cast_a_listed_module` were seen to fail without the fix.
