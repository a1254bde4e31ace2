# A region that is put back inherits a release before it has its rows

**Fixed in part.** Found by a model that checked a record of clients' requests, with a script on the real programs.

- **Cause.** It inherited as a new region does, but its hosts were ready already.
- **Fix.** A region that the catalog has had before inherits the release as a pending switch.
- **Test.** `TestAPromotionInAllRegionsHoldsForOneThatIsPutBackAfterARestore`, which used to demand the bug.
- **Cost.** No new reader starts there until the region is ready.

**What is left.** If all the others have a further switch pending, it inherits both as before, since a region has only one pending switch. There was no time for that. `TestARegionThatIsPutBackBesideAPendingSwitchWaitsForItsRows` shows it, and is expected to fail.
