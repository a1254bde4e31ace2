# A ranker on an earlier library stays on `base` in silence

**Fixed.** Found by a model that tested restores, with a script on the real programs.

- **Cause.** Hosts could not tell it from a reader that chose base.
- **Fix.** Readers send `means_base`. Hosts refuse other bare names where base is not live, and report them, so that `promote` can refuse.
- **Test.** `TestAfterASwitchANameMustSayItsRelease`.
- **Cost.** Earlier libraries must be upgraded before a switch.
