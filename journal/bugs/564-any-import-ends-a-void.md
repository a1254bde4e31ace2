# Any import ends the record of a release that was taken back

**Open.** Found by a model that tested the fix of 555, with a script on the real programs. A file of another table was enough.

- **Cause.** The origin does not know which files make up the release.
- **To try.** Have only `complete --force` end it, as for 553, or end it table by table. There was no time.
- **Test.** `TestAnImportOfAnotherTableDoesNotMakeUpForAVoidRelease` is expected to fail.
