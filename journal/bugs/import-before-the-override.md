# An import before the override put all of a late region's newer rows in doubt

**How it showed.** After a restore, one region's salvage was imported before the override, as the guide allows. A region that had been cut off returned once the trainer was running again.
Its 100 newer rows, which nothing else had touched, were in doubt. The guide then said `keep`, which left them old.

**Found by.** A tester of the operator's tools.

**Cause.** An override kept only the version of the group's last write, for all rows. That was the rescue's, and so after the fork.

**Fix.** If nothing but rescues came just before the first override, a rescue goes by the [versions beneath it](late-salvage.md) from where those began. The record of deletes begins with the first rescued delete.

**Test.** `TestARescueBeforeTheOverridePutsNoOtherRowInDoubt`.

**Cost.** Images carry those versions from the first override on, and not only from the second.

**Left.** Rows are in doubt, as the guide says, if a trainer has published between the loss and the override.
