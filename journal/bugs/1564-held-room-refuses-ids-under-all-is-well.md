# A trainer's new ids were refused while status said that all was well

**Fixed.** Found by a model that tested the changes to imports, exports and releases, with a script on the real programs.

**How it showed.** A slow import held most of the capacity. A trainer got `CapacityError` while the rows took under half of it, and status had no warning.

**Cause.** Leaders refuse other writers as if the reserved rows were there, but the warning counted only the rows.

**Fix.** The warning counts the room that imports hold, and says how much that is.

**Test.** Without the fix, `TestStatusCountsTheRoomThatImportsHold` timed out.
