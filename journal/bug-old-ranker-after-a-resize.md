# An earlier release's ranker checks no layout once a tower has changed size

**Open.** `test_an_earlier_releases_ranker_refuses_another_shape_after_a_resize` shows it, with a copy of that release's check.

**Found by.** A tester of upgrades. It came with [the list of layouts](bug-layout-during-a-resize.md). Rankers of this release are not affected.

**How it shows.** A mirror publishes `Linear(8, 4)` and then `Linear(8, 8)` to one table. An earlier release's `load_dense` puts those weights into a `Linear(4, 16)` with no error.
After a return to `Linear(8, 4)`, it refuses the right module.

**Cause.** It reads the list as one entry. If the first entry is for another size it checks nothing, and otherwise it requires the whole row to be that entry.

**What is left to try.** Mirrors and imports could put the current layout first. Such a ranker would then refuse every module of that size, the right one too, once the list has reached its host. This has not been built.

**Until then.** Change no tower's size until all rankers are upgraded, or give the new size a new table.
