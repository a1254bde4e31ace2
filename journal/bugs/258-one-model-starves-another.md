# One model's layer, or its use of the origin's CPU, starves another model

**Fixed in part.**

**Found by** a model that tested feeds.

**How it showed.** Two origin nodes lent nearly all of the link for a layer of `base`, and `ads` passed its bound.

**Cause.** A lender judged every stream's age by the target of `base`.

**Fix.** Each stream's age counts by its own model's target. The origin's CPU is still shared with no limit. That was seen once, on overloaded cores. No fix was tried: the intake, the groups' logs and their lanes would each have to take turns by model.

**Tests.** `TestAModelIsPressedByItsOwnTarget`. `TestAFullNodeTakesTurnsAmongModels` is expected to fail, and shows only the intake's part.

**Cost.** Such a layer borrows less.
