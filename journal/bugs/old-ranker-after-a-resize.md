# An earlier release's ranker checked no layout once a tower had changed size

**Found by.** A tester of upgrades. It came with [the list of layouts](layout-during-a-resize.md). Rankers of this release were not affected.

**How it showed.** A mirror published `Linear(8, 4)` and then `Linear(8, 8)` to one table. From then on, the `load_dense` of 294155b put those weights into a `Linear(4, 16)` with no error.
After a return to `Linear(8, 4)`, it refused the right module.

**Cause.** Row 2^63 - 1 had become a list, and that release reads it as one entry. If the first entry is for another size it checks nothing, and otherwise it requires the whole row to be that entry.

**Fix.** That row is again what that release wrote: the layout of row 0, alone. A table that has had several layouts keeps their list in another, 2^63 - 2^32.

- A layout is in that list before it leaves the first row, so none is forgotten. A list that is still in the first row is moved by the next mirror or import.
- The first row is replaced by the weights' own writer, just before them. So a trainer that has been fenced cannot describe its successor's weights.
- A salvage takes or leaves each row by itself, so its import then makes the first row fit the weights that the origin has.
  At first that failed every import before an override, when the origin answers no read. Now it takes 5 s, and asks to be run again afterwards: `TestASalvagedModuleIsImportedBeforeTheOverride`.
- This release's `load_dense` needs no list. If the first row is for another size, it loads the weights if they have its module's [seal](plain-weights-under-a-layout.md).

The real client of 294155b was run beside mirrors and imports that went from one size to the other and back. Once the rows had arrived, it took the right module each time, and no other.

**Not chosen.** With the current layout first in one list, such a ranker would refuse the right module too, for good.

**Tests.** `test_an_earlier_freshets_ranker_refuses_another_shape_after_a_resize`, and the others of `test_layouts_across_changes.py`. The function `is_listed` of `test_layouts.py` now reads both rows.

**Cost.** A new row, whose id no ordinary layer may have. One more publish when a table changes size, and a few more reads for each dense table of an import.

**What only an upgrade of the ranker mends.** An earlier client keeps its own bugs, as it does beside its own trainers.
That of 294155b checks no layout [while its host has only one of a resize's two rows](layout-during-a-resize.md), which lasts if the writer dies between them. It reads them in two lookups, so no order of writes can prevent that.
That of a173961 reads only row 0, and [never checks more than its length](05-load-dense.md).
