# A host serves a refilled release before it has the rows

**Fixed.** Found by a model that tested restores, with a script on the real programs.

- **Cause.** A host remembered that a release had arrived by its name and creation, which a second load does not change.
- **Fix.** It remembers the completion's versions too.
- **Test.** `TestAReleaseThatWasFilledAnewHasAnotherCompletion`, which tests the comparison and not a host.
- **Cost.** One comparison of a version per group, for each table of a lookup in a cluster with releases.
