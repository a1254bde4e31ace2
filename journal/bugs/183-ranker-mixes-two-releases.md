# A Ranker scores one release's rows with another's tower

**Fixed.** Found by a model that tested the adapters. With stand-ins in a plain dict, or named in full, scores were off by 55 after a promotion.

**Cause.** A move walked only `modules()`, and a full name ignores its reader.

**Fix.** A move takes every module that `deepcopy` has made. A full name holds the whole Ranker back. And the operator raises for any lookup, inside a call, in another release of the same model, so a stand-in that no search finds fails loudly.

**Test.** `test_stand_ins_move_with_the_tower_or_nothing_does`.

**Cost.** Each call sets a thread-local variable.
