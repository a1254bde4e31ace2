# 1255: The live run's own checkpoint was refused

**Fixed.** A model that tested the adapters found it.

**Symptom.** Fifty values were hashed into 20,000 rows, under Adam with weight decay. A killed trainer loaded its checkpoint, 50 steps old, and `attach` raised, although the checkpoint named the live run.

**Cause.** Rows that no id reaches swing around zero. Their signs are chance, and outvoted the trained rows in the test of resemblance.

**Fix.** [The name, or the checkpoint's digest, is the proof](../proof-of-descent.md), and nothing tests resemblance.

The checkpoints of [1031](1031-run-first-published-without-a-name.md) are still refused, now by rule: no mirror has had their weights, so they are forks. `other_run="replace"` accepts one, and the run that it begins needs nothing more.

**Test.** `test_a_checkpoint_need_not_resemble_the_live_weights`. Without the fix both cases raised "nothing shows that the checkpoint's table is from the same run".
