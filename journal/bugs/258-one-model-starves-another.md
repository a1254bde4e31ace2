# One model's layer, or its use of the origin's CPU, starves another model

**Fixed in part.**

**Found by** a model that tested feeds.

**How it showed.** Two origin nodes lent nearly all of the link for a layer of `base`, and `ads` passed its bound.

**Cause.** A lender judged every stream's age by the target of `base`.

**Fix.** Each stream's age counts by its own model's target. The origin's CPU is still shared with no limit. That was seen once, on overloaded cores, and has no expected failure.

**Test.** `TestAModelIsPressedByItsOwnTarget`.

**Cost.** Such a layer borrows less.
