# An export leaves out the live release's retired table

**Fixed.** Found by a model that tried to break the fixes of releases, with a script on the real programs.

- **Cause.** Once `retired` reached later releases, the list of tables took such a table for one of a retired release.
- **Fix.** The list goes by the release's state.
- **Test.** `TestAfterASwitchANameMustSayItsRelease`.
- **Cost.** None.
