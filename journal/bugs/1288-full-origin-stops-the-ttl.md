# 1288: A full origin stopped a table's ttl, and releases could take the live trainer's room

**Fixed.** The first was found by a model that tested real processes, and the second by one that read the journal.

**How it showed.** At the capacity, a trainer whose ids were all new had every row refused. The table's clock stood still, so nothing expired, and the origin stayed full for good. And a release that was being filled could take all of the capacity, so that the live trainer's new ids were refused.

**Cause.** A publish counted as training only if some row of it was taken. All releases had the same limit.

**Fix.** A publish is training whether or not its ids are refused. A release that is live nowhere stops at 95% of the capacity, and `release create` and imports check against that. Counting the releases that have yet to be filled, when another is created, was not built: it is only an estimate, and would refuse an operator who has left an empty one behind.

**Cost.** A release that needs the last 5% is now refused. The live releases of several models still share one capacity.

**Test.** `TestAReleaseThatIsNotLiveLeavesRoomForTheLiveTrainer` failed without its fix. `TestRowsExpireInAFullOriginThatRefusesAllOfItsTrainersIDs` takes 10 s, and without its fix was stopped after 100.
