# A release is ready before the rows of its rollback have crossed

**Fixed.** Found by a model that checked a record of clients' requests, with a script on the real programs. It had been live everywhere, was left, and was promoted again.

- **Cause.** The end of an import or a rollback was recorded only while some region could switch to the release.
- **Fix.** It always is, as `Written`. Using `Latest` would have had `reopen` refuse a live release for any lost import.
- **Test.** `TestASwitchBackWaitsForARollbackThatEndedWhileItsReleaseWasLiveEverywhere`.
- **Cost.** In a cluster with releases, each rollback makes a new catalog.
