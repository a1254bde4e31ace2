# Going back to an export from during a load deletes most of the live release

**Fixed.**

**Found by.** Three models, which tested restores, releases and the record of requests.

**How it showed.** A nightly export ran while v2 loaded. Once v2 was live, importing that export exited 0, and readers found 0 of 1,000 items.

**Cause.** An export did not say whether a release was whole, and its import deletes all rows that it lacks.

**Fix.** Each file records its release's state, by the word of group 0's leader before any row is read, and by the completion's version for `--at`. It is in each file, and not in the manifest, since a resumed export keeps files from before the completion. An import refuses files of a loading release if that is complete now. Files that record nothing may delete from it only with `--others delete` (`snapshot/whole.go`).

**Test.** `TestAnExportFromDuringALoadDoesNotCutTheReleaseBack`.

**Cost.** Two optional fields in each file. An older export needs a flag if it would delete from a created release.

Passing over the release in place of refusing was considered. The operator would then believe that rankers had gone back, and they would not have.
