# An export lost the mode in which its tower was copied

**Fixed.** Found by a model that tested the fix of 468, which caused it. In a new cluster, a merged LoRA tower was merged again.

**Cause.** An import makes tags anew, and knew nothing of the second.

**Fix.** The export notes it, and the import publishes it too. So does that of a salvage whose row of tags has it, which no test shows.

**Test.** `test_an_export_keeps_the_mode_of_its_tower`.

**Cost.** At first, [507](507-exported-mode-hides-the-layout.md).
