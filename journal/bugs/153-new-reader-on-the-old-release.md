# A new reader beside old disks answers from the old release

**Fixed.** Found by a model that tried what the documents admit, with a script on the real programs.

- **Cause.** It presumed base, and a host that knew better answered.
- **Fix.** A reader that only presumes base does not send `means_base`, so that host refuses.
- **Test.** `TestAfterASwitchANameMustSayItsRelease` covers the host's side. No test has the three faults together.
- **Cost.** None.
