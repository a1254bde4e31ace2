# Status and `explain` gave every model the base model's times

**Fixed.**

**Found by** a model that tested guards, status and deployment.

**How it showed.** While a host refused `ads`, status gave it 14 more minutes.

**Cause.** Both used the top-level `staleness`.

**Fix.** `region_silent` and `bound_ahead` are worked out for each model, and `explain` uses the target of the table's model.

Three slips that were only known from this journal are ruled out, by reading alone:

- A resumed rank is called silent only until `attach` begins, since `Mirror._start` reports before it copies. Until then it has no mirror, so the warning is true.
- An overflowed row does not count as fresh. `Backlog.Get` gives it the floor of its set, so read staleness errs high. The manual said low, and is corrected.
- `explain` and `expire` go through `CheckUnambiguous`, which refuses a bare name while any other release has such a table.

**Tests.** `TestASilentRegionIsWarnedOfWithEachModelsBound`.
