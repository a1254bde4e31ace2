# A region that is put back serves a release that was withdrawn from all regions

**Fixed.** Found by a model that tested releases, with a script on the real programs. The fix of 422 caused it.

- **Cause.** A removed region remembered its release, and a promotion in all regions passed over it.
- **Fix.** Such a promotion makes it forget, so that it inherits as a new region does. A restored origin takes that from a lost catalog too.
- **Tests.** `TestARegionThatIsPutBackFollowsALaterPromotionInAllRegions` and `TestAPromotionInAllRegionsHoldsForOneThatIsPutBackAfterARestore`.
- **Cost.** None.
