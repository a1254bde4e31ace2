# Status and `explain` gave every model the base model's times

**Fixed in part.**

**Found by** a model that tested guards, status and deployment.

**How it showed.** While a host refused `ads`, status gave it 14 more minutes.

**Cause.** Both used the top-level `staleness`.

**Fix.** `region_silent` and `bound_ahead` are worked out for each model, and `explain` uses the target of the table's model. Three slips that were only known from this journal were not looked at here: a resumed rank that is called silent, overflowed rows in read staleness, and bare names after `base` is retired.

**Tests.** `TestASilentRegionIsWarnedOfWithEachModelsBound`.
