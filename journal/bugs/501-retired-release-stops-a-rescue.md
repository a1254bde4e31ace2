# A retired release stopped a rescue at `redelete`

**Fixed.** Found by the end-to-end twin of the audit's scenario `lifecycle`, on 2 of its first 12 seeds.

**How it showed.** Back the origin up, retire `base`, lose the origin, and follow "Go on from a backup". `freshet redelete` always failed, with "table items is retired, so 100 of its rows were left as the origin has them".
The manual says to go on only if it succeeds, and the regions refuse once the closed origin has outlasted the bound. The error said to remove `retired` from a file that had none. No row was lost.

**Cause.** `import` and `redelete` fail for a retired table that differs from the salvage, so that nobody deletes the last copy of its rows, or misses a lost drop. A retired release's tables count as retired too.
But their rows were given up for good, and `freshet reopen`, the next step, deletes those that the backup has.

**Fix.** Both commands pass over the tables of a release that is retired or being retired. A table with `retired: true` is reported as before. It costs nothing.

**Test.** `TestARetiredReleaseStopsNoStepOfARescue`, which fails without the fix.
