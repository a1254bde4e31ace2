# One model's layer, or its use of the origin's CPU, starves another model

**Fixed.**

**Found by** a model that tested feeds.

**How it showed.** Two origin nodes lent nearly all of the link for a layer of `base`, and `ads` passed its bound.

**Cause.** A lender judged every stream's age by the target of `base`.

**Fix.** Each stream's age counts by its own model's target. Models also [take turns](../taking-rows-last.md) wherever the intake makes a request wait: for a core, for room, and for the [window](../an-origin-that-does-not-collapse.md#the-window).
The logs and lanes take none. Under a shortage of CPU they stay short, since the intake runs last. Turns are equal and count messages, so a model with larger messages gets more rows through.

**Tests.** `TestAModelIsPressedByItsOwnTarget`. `TestAFullNodeTakesTurnsAmongModels` now drives the turns, where it drove the room for received requests, and allows a wait of 2 requests where it allowed 10. No test runs two models on a cluster that is short of CPU.

**Cost.** Such a layer borrows less.
