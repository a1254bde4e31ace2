# A region that is put back waits for a release whose import is running

**Fixed.** Found by a model that tested the fix of 557, with a script on the real programs, in 2 of 2 runs. The region was ready for the live release, but no reader could start there.

- **Cause.** `promote --when-ready` replaces the switch that the region inherited. The fix of 557 refuses that only for a loading release, and not for a complete one with an import running.
- **Fix.** A region with no live release takes what all the others serve, whatever it has pending. Nothing is refused any more: see [switches](../switches.md).
- **Test.** `TestARegionThatIsPutBackWaitsForNoImportOfTheNextRelease`.
