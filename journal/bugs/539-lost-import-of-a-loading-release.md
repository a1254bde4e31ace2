# A release whose import was lost in part can be completed

**Fixed.** See also [555](555-void-release-is-completed-as-it-is.md). Found by a model that tested rescues, with a script on the real programs. It went live with 9,480 of 40,000 rows.

- **Cause.** The regions handed back that the import had finished, and `reopen` checked only complete releases.
- **Fix.** The catalog has each group's version at an import's end. If neither the log nor a salvage proves that, `reopen` puts an unfinished load on record.
- **Test.** `TestAReleaseWhoseImportWasLostIsNotCompletedUnasked`.
- **Cost.** One more list of versions for each release.

Not covered: an import of which no region in reach has heard by `reopen`. That command's reminder is then the only sign.

**Since then.** With [receipts](../receipts.md), a trainer's load is proved too, and a region that returns after `reopen` opens the tables whose receipts it brings. A load of which no region has heard is still open in the backup, or has left no row there.
