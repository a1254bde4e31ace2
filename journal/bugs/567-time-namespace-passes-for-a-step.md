# A restart in another time namespace passes for a step of the clocks

**Fixed.** Found by a model that tested the fix of 164, with a script on the real programs. That fix caused it. Rollbacks to before the restart were refused.

- **Cause.** The kernel's boot id is the same in every time namespace, and the boot clock is not.
- **Fix.** `clock.BootID` has the namespace's offset, unless that is zero. Such a restart now counts as a reboot, so a rollback past it succeeds with `--trust-clocks`.
- **Test.** `TestABootClockWithAnotherOffsetHasAnotherID` shows the cause, and runs no rollback.
