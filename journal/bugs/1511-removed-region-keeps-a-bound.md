# A removed region kept an earlier, longer bound in force

- **Who found it.** A model that tested releases, by reading the code.
- **How it showed.** Only in a unit test. After the bound was shortened, a change that replaces dead relays would still wait for the old bound, and for ever if there had been none.
- **Cause.** The old bound is forgotten once every recorded relay has reported the new one. A removed region stays in the catalog, and its relays never report.
- **Fix.** Regions that most files lack are passed over.
- **Test.** Without the fix, `TestARemovedRegionDoesNotKeepALongerBoundInForce` found a bound of a minute, and not a second.
