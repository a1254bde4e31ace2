# A release whose import was lost in part can be completed

**Fixed in part.** See also [555](555-void-release-is-completed-as-it-is.md). Found by a model that tested rescues, with a script on the real programs. It went live with 9,480 of 40,000 rows.

- **Cause.** The regions handed back that the import had finished, and `reopen` checked only complete releases.
- **Fix.** The catalog has each group's version at an import's end. If neither the log nor a salvage proves that, `reopen` puts an unfinished load on record.
- **Test.** `TestAReleaseWhoseImportWasLostIsNotCompletedUnasked`.
- **Cost.** One more list of versions for each release.

Not covered: an import of which no region in reach has heard by `reopen`. That command's reminder is then the only sign.
