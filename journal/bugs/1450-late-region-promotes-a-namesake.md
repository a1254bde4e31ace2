# After a restore, a returning region made live a release that nobody had promoted

- **Who found it.** A model that tested the operator's tools.
- **How it showed.** The lost history had promoted `v2`. The restored origin made another `v2`, which was not promoted. On the region's return, readers got its rows.
- **Cause.** A lost switch was checked for a namesake only in its `Next`.
- **Fix.** A lost choice of `Live` or `Was` is passed over too, so the origin's own stands.
- **Test.** `TestALostPromotionIsNoneOfANamesake` found `v2` live without the fix.
