# An empty `--table` or `--region` means all of them

**Fixed.** Found by a model that tested guards and bad input, with a script on the real programs.

- **Cause.** An empty value parsed to an empty list, as a missing flag does.
- **Fix.** One hook refuses an empty value of any flag, except those that override the environment.
- **Test.** `TestAfterASwitchANameMustSayItsRelease`.
- **Cost.** Scripts must leave such flags out.
