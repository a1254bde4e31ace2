# After a switch, `drop` says "Dropped", and every row is still served

**Fixed.** Found by a model that tested releases, with a script on the real programs.

- **Cause.** `retired` did not reach later releases, and a bare name meant base.
- **Fix.** `retired` holds in every release, and a name that could mean two tables is refused.
- **Test.** `TestAfterASwitchANameMustSayItsRelease`.
- **Cost.** One drop for each release.
