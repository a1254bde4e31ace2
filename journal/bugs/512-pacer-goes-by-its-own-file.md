# A load is paced by the bound in one node's file

**Fixed.**

**Found by** a model that tested the pacer.

**How it showed.** The bound was lowered from 15 minutes to 60 s at the two origin nodes that did not lead group 0. A paced load then made hosts refuse.

**Cause.** The bound in force is the catalog's. But for the base model, the pacer took the one in its own node's file.

**Fix.** `Config.RecordedModel` gives the catalog's bound. The catalog has no target for the base model, so beside another bound the file's counts up to two thirds of the recorded one.
In the same run the host was then at most 21 s stale, and refused nothing. The top of `freshet status` still goes by the file, and warns that it differs.

**Test.** `TestTheBaseModelHasTheRecordedBoundWhateverTheFileSays`.

**Cost.** None.
