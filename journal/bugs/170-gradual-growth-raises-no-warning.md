# A table can grow 390,000 times with no warning

**Fixed.**

**Found by** a model that played the limits which the documents admitted.

**How it showed.** Rows grew fivefold in each of eight publishes, and status raised no `scale_changed`.

**Cause.** Each sample was compared only with the value that it replaced.

**Fix.** Samples are also compared with the norm that their row first had in a span of 15 minutes. The limit there is a thousandfold, since sound training takes a new row to ten times its first step. A minority counts once 31 samples have grown that much and are also 100 times the largest of the span's first 31 rows. Those figures were not tried on real training. A sample can still miss a few rows: `max_norm` is for that.

**Test.** `TestAScaleWatchNoticesGrowthInSmallStepsOnce`, `TestAScaleWatchNoticesAMinorityOfRowsOnlyIfTheyOutgrowTheOthers`.

**Cost.** A map lookup for each sample, and up to 4,096 norms for each table that is trained.
