# A region that is put back is left with no live release

**Fixed.** Found by a model that tested the fix of 542, with a script on the real programs. That fix caused it.

- **Cause.** Its inherited switch waited for any import into the live release, and a later `--when-ready` replaced it.
- **Fix.** A region with no release does not wait for the imports of one that others serve. Until it has switched, a pending switch to a loading release is refused there.
- **Test.** `TestARegionThatIsPutBackWaitsForNoImportAndNoLoadingRelease`.
- **Cost.** That refusal, which the fix of [573](573-put-back-beside-an-import.md) has since replaced.
