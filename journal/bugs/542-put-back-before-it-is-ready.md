# A region that is put back inherits a release before it has its rows

**Fixed.** Found by a model that checked a record of clients' requests, with a script on the real programs.

- **Cause.** It inherited as a new region does, but its hosts were ready already.
- **Fix.** A region that the catalog has had before inherits the release as a pending switch.
- **Test.** `TestAPromotionInAllRegionsHoldsForOneThatIsPutBackAfterARestore`, which used to demand the bug.
- **Cost.** No new reader starts there until the region is ready.

**The rest.** If all the others had a further switch pending, it still inherited both at once. It now inherits only the pending one, and takes the others' live release first, once it is ready for that: see [switches](../switches.md). `TestARegionThatIsPutBackBesideAPendingSwitchWaitsForItsRows` shows it.
