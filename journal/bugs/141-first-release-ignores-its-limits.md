# A first release ignores its own limits, so `ttl: off` lets live rows expire

**Fixed.** Found by a model that tested releases, with a script on the real programs.

- **Cause.** Only later releases went through the code that reads `releases`.
- **Fix.** `withReleases` resolves every table alike.
- **Test.** `TestAFirstReleaseHasItsOwnSettingsLikeAnyOther`.
- **Cost.** Entries that were ignored take effect.
