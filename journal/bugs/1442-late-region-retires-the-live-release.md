# After a restore, a returning region retired the live release

- **Who found it.** A model that tested the operator's tools.
- **How it showed.** The backup had `v1` live, and the lost history had retired it. The origin was reopened while the region was away, and acknowledged 2,000 rows to `v1`. On the region's return `v1` became `retiring`, and could be neither exported nor promoted.
- **Cause.** Nothing undid a retirement, not even one that the origin heard of only after it had gone on with the release.
- **Fix.** Once the rescue is over, a lost retirement ends no release that is live at the origin, or that has been loaded or completed since the fork. That [was not enough](1571-second-late-region-retires-a-release.md). The lost switch still stands, as in [1217](1217-late-region-falls-back.md), and the operator can promote the kept release again.
- **Tests.** `TestALateRegionDoesNotRetireTheReleaseThatTheOriginHasGoneOnWith` and `TestALateRegionDoesNotRetireABaseThatHasNoRecord` found it `Retiring` without the fix.
