# An import stopped halfway at `origin.capacity`, even if its result fitted

**Fixed.** Found by a model that tried other systems' failures on Freshet.

**How it showed.** 100,000 rows were imported over 40,000, with room for 78,000. The dry run exited 0 and the import 1. Hosts served 77,145 new rows and 5,611 old ones.
An import that replaced 50,000 ids by 50,000 others failed at every run too.

**Cause.** The import's checks left out the capacity, and it added all its rows before it deleted any. They also left out the writers' stop, a closed origin and a clash of layouts, which showed only once the tables were open.

**Fix.** All of these are now checked before the first change, in a dry run too. The import then [holds its room](../an-import-holds-its-room.md) until it ends.

**Tests.** Without the checks, `TestAnImportFitsTheCapacityOrChangesNothing` and `TestAnImportThatARollbackShutsOutChangesNothing` had a dry run pass, and `TestAnImportHoldsItsRoomAgainstOthersAndThroughANewLeader` had a second import take the room.
`TestAnImportSendsAgainWhatALeaderWithoutItsReservationRefuses` fails with no second try.
