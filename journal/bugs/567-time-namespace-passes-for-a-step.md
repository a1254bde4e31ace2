# A restart in another time namespace passes for a step of the clocks

**Open.** Found by a model that tested the fix of 164, with a script on the real programs. That fix caused it. Rollbacks to before the restart were refused.

- **Cause.** The kernel's boot id is the same in every time namespace, and the boot clock is not.
- **To try.** Add the namespace's offsets to `clock.BootID`. There was no time.
- **Test.** `TestABootClockWithAnotherOffsetHasAnotherID` is expected to fail. It shows the cause, and runs no rollback.
