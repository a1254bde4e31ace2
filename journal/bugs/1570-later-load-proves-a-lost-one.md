# A load that ended during a rescue proved the loads that the restore had lost

- **Who found it.** A model that tested the catalog.
- **How it showed.** The cluster had had 2,100 loads, so points got no terms of their own. The origin was lost while a table's first load was crossing the link. A trainer of another table began and ended its load before `reopen`, which then exited 0, and a host served 10,187 of 100,000 rows. With 20 loads `reopen` refused.
- **Cause.** The fix of [1230](1230-old-backup-leaves-tables-open.md) lets a point with terms of its own prove the earlier ones that have none. The backup had room for terms again, and the regions had handed the lost points back, so the new point proved those too.
- **Fix.** A point proves an earlier one only in a group where both are of one era. So no salvage proves a point without terms from the last hour before an override or a resume, unless a `reopen` has found it in one, and `reopen` then refuses.
- **Test.** `TestAPointOfALaterEraProvesNoEarlierOne` found two proofs for the overridden group without the fix.
