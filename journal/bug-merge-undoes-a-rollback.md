# A member that returns after an override undoes a rollback

**Open.** Two members acknowledge a bad publish and are lost. The operator overrides, and imports an export. When one of the two returns, the bad publish is merged over the rollback.

**Found by.** A tester of rescues.

**Cause.** An import publishes only the rows that differ, so the merge takes the others for untouched.

**Test.** `TestARollbackOutlivesAMemberThatComesBack`, which is expected to fail.
