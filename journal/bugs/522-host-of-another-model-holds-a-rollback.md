# A host of another model held a rollback back

**Fixed.** Found by a model that tested the fix of 517. Asia was past the base model's bound, and a second model was idle. Europe served the bad rows for over 90 s, and not 3.

**Cause.** Since 517 a rollback waits for a region with a ready host, and a host is ready while any of its models is.

**Fix.** The host must serve a partition of the model that is paced.

**Test.** `TestAHostOfAnotherModelHoldsNoRollbackBack`.

**Cost.** None.
