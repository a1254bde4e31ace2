# `reopen` passes a first release that has lost part of its last filling

**Fixed.** Found by a model that tested rescues, with a script on the real programs. It was promoted as a mix of two checkpoints.

- **Cause.** `reopen` passed over a release that had no first completion.
- **Fix.** It goes by the last filling of any release.
- **Test.** `TestReopenAsksAboutAFirstReleaseThatWasFilledAnew`.
- **Cost.** `reopen --force` can now take a first release back to loading.
