# An origin on old folders accepts `release abort` of the live release

**Fixed.** Found by a model that checked clients' records under faults, with a script on the real programs.

- **Cause.** Edits of the catalog did not wait for the cold start, and reached the true origin through the regions.
- **Fix.** They wait while group 0 is unwitnessed or behind.
- **Test.** `TestNoReleaseChangesWhileTheOriginMayBeOnABackup`.
- **Cost.** No release command works in that time.
