# Retired releases use up the catalog for good

**Fixed in part.** Found by a model that tried what the documents admit, with a script on the real programs.

- **Cause.** The limit of 10,000 counted every table that there ever was.
- **Fix.** The catalog forgets retired tables when it needs room. Lifting the limit altogether was tried first, and is wrong: copies keep every drop, and a receiver refuses over 65,536 tables. So 40,000 remain as a limit, which comes from the size of a frame and was not run.
- **Test.** `TestRetiredReleasesLeaveRoomForNewTables`, and the expected failure `TestRetrainingCanGoOnForEver`.
- **Cost.** A field in the catalog.
