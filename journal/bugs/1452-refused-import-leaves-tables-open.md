# An import that was refused for its tower's layout left all its tables open

**Fixed.** Found by a model that tested the operator's tools.

**How it showed.** A tower had as many weights as the live one, in other shapes. The import published nothing, but every later rollback was refused as "still being filled".

**Cause.** The layouts were compared only after the tables had been opened.

**Fix.** That is now among [the checks that come first](1219-import-stops-at-the-capacity.md).

**Test.** `TestAnImportThatIsRefusedForItsLayoutChangesNothing`. Without the fix the receipt changed.
