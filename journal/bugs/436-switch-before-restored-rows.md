# A release goes live with the rows that its rollback has undone

**Fixed.** Found by a model that tried to break the fixes of releases and rollbacks, with a script on the real programs.

- **How it showed.** After a rollback and `promote --when-ready`, rankers got 18,923 bad rows of 20,000.
- **Cause.** A region was ready once it had the rows of the last import or completion.
- **Fix.** A rollback that ends or is given up records its versions in the same way.
- **Test.** `TestARegionIsReadyForARolledBackReleaseOnlyWithTheRestoredRows`.
- **Cost.** One change of the catalog for each rollback of a release that is not live everywhere.
