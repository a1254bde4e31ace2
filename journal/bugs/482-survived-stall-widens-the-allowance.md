# A stall that a trainer survived excused its next

**Fixed.** Found by a model that tested the fix of [127](127-killed-trainer-lands-late.md). A killed trainer's request landed 3.5 s late over its successor's rows, though its requests usually took 10 ms.

**Cause.** A racing writer's allowance followed every request that landed, also one that had stalled and that nobody had overtaken.

**Fix.** Only a request within the allowance counts towards it.

**Test.** `TestAStallThatNobodyOvertookDoesNotExcuseTheNext`.

That fix has since been replaced by [one rule for late writes](../late-writes.md), which lists the tests that stand for this one.
