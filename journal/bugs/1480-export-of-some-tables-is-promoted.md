# An export of some of a release's tables was promoted as the whole release

**Fixed.** Found by a model that fixed [1232](1232-restores-fail-as-printed.md), by reading the code.

**How it showed.** A release has a table that the model's first release lacks, and `export --table` leaves that one out. The printed `release create` then makes the release without it, and the import completes and promotes that.

**Cause.** Nothing in an export said which tables it had left out.

**Fix.** A manifest names all the tables that were in use, and the import promotes no release of which it lacks one. Older exports cannot show this.

**Test.** `TestABackupOfReleasesWithOtherTablesRestoresAsPrinted`.
