# Earlier versions refuse an export whose tower was copied in eval mode

**Fixed.** Found by a model that tested going back to an earlier version. The fix of 496 caused it.

- **Cause.** The mode was noted after the layout, which earlier versions then could not parse.
- **Fix.** It has a key of its own. Exports that have it in the old place are still read.
- **Test.** `test_an_export_keeps_the_mode_of_its_tower`.
- **Cost.** None.
