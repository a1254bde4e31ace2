# With PyTorch 2.4 or 2.5, the check for FSDP raises AttributeError

**Fixed.** Found by a model that read the documents and the code. It was read in PyTorch's source, and not run.

**Cause.** The package allowed versions that nothing had run on.

**Fix.** It requires 2.11, the oldest on which any of its tests have run.

**Test.** None.

**Cost.** Users of older versions must upgrade.
