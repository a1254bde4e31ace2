# 1590: A restart without a checkpoint reset a tower that learns in buffers

**Fixed.** Lost data. A model that tested restarts of trainers found it. `4783cbfe` has it too.

**Symptom.** A bandit kept its estimates in a buffer, alone or beside a frozen layer. Its trainer restarted without its checkpoint, and hosts went from a rate of 1.00 to 0.00.

**Cause.** Only parameters needed a [proof](../proof-of-descent.md), since a mere call can change a buffer. With none, or none that differed, nothing was checked.

**Fix.** The buffers that travel count as parameters do, in digests, names and comparisons. The statistics of PyTorch's own normalisations still do not.
So a program that changes such a buffer between an unnamed load and `attach` is now refused, as for any edit. Counting buffers only in a tower with nothing to train would have made the digest depend on `requires_grad`, which differs between a save and a restart.

**Test.** `test_a_buffer_needs_a_proof_though_no_parameter_differs`. Without the fix, `attach` raised nothing.
