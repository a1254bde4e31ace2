# Dropping a table after an override put the lost rows of every other table in doubt

**How it showed.** A restore and an override lost 200 new rows of one table. The trainer deleted 100 of them, the operator dropped another table, and two bounds passed.
The import of the regions' salvage then had all 200 in doubt. `keep` left 100 acknowledged rows out, and `take` brought 100 deleted ones back.

**Found by.** A tester of the operator's tools.

**Cause.** A drop names no rows, so the [record of deletes](late-salvage.md) took it for a possible delete of any row of any table.

**Fix.** The record ignores drops. Each table knows the version of its own last drop, and a rescue goes by the later of the two.

**Test.** `TestADropOfAnotherTablePutsNoRowInDoubt`.

**Cost.** None.
