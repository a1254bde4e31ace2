# After a switch, `get --host` prints the row of base

**Fixed.** Found by a model that tested the operator's tools, with a script on the real programs.

- **Cause.** It sent the bare name.
- **Fix.** The host refuses that, and names the choices.
- **Test.** `TestAfterASwitchANameMustSayItsRelease`.
- **Cost.** None.
