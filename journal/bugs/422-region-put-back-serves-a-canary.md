# A region that is removed and put back serves another's canary

**Fixed.** Found by a model that tried to break the fixes of releases, with a script on the real programs.

- **Cause.** The fix for new regions cleared a removed region's switch, so it inherited on its return.
- **Fix.** It remembers its release, and serves that again if it is still complete.
- **Test.** `TestARegionThatIsPutBackServesWhatItServed`.
- **Cost.** None.
