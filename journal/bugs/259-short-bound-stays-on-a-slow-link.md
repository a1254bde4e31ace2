# In a mesh, a model with a short bound stays on a slow link

**Fixed.**

**Found by** a model that tested feeds.

**How it showed.** `ads`, with a bound of 60 s, did not move in 130 s, and 377 lookups were refused.

**Cause.** Routes were chosen by the target of `base`.

**Fix.** A copy gives its own target when it asks for a route.

**Test.** `TestAModelLeavesASlowLinkByItsOwnTarget`.

**Cost.** None.
