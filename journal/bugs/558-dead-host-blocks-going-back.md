# A dead host blocks going back to a release that was once filled as a canary

**Fixed.** Found by a model that tested the fix of 538, with a script on the real programs. That fix caused it, together with that of 541.

- **Cause.** The host was asked for the release's last change of any kind.
- **Fix.** The catalog has the revision of the last filling, and that is enough.
- **Test.** `TestADeadHostThatHadTheLastFillingHoldsNoSwitchBack`.
- **Cost.** One more number for each release.
