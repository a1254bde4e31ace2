# A new region serves a canary, or the release of a removed region

**Fixed.** Found by a model that tested releases, with a script on the real programs.

- **Cause.** It copied the switch that sorted first.
- **Fix.** A region that most files lack has no live release. A new one inherits only what all others agree on.
- **Test.** `TestANewRegionInheritsOnlyWhatAllPresentRegionsServe`.
- **Cost.** Until every model has a live release in a new region, no reader starts there.
