# The second of two late regions retired the release that the origin had gone on with

- **Who found it.** A model that tested the catalog.
- **How it showed.** One region had left after the switch to `v2`, and the other after the retirement of `v1`. The restored origin acknowledged 2,000 rows to `v1`. When the regions returned in that order, `v1` became `retiring`. In the other order it was kept.
- **Cause.** The fix of [1442](1442-late-region-retires-the-live-release.md) spared a release that was live, or had had a load. The first region's switch left it live nowhere, and plain publishes are no load.
- **Fix.** The condition is gone. Once the rescue is over, a lost retirement ends no release that the origin has. The operator can retire it again, and until then it takes memory.
- **Test.** `TestASecondLateRegionDoesNotRetireWhatTheFirstHasSwitchedFrom` found it `Retiring` without the fix.
