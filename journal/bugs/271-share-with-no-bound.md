# `--share` is ignored under `bound: off`

**Fixed.**

**Found by** a model that tested releases and rollbacks.

**How it showed.** With `--share 10%` the load took 80% of the link.

**Cause.** With no bound the pacer forgot the regions, and so their links.

**Fix.** It keeps them, and leaves out only the deadlines. The target gives the size of a burst.

**Test.** `TestAShareHoldsWithNoBound`.

**Cost.** None.
