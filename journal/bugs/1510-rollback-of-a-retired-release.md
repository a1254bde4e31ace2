# A retired release's rollback never ended

- **Who found it.** A model that tested releases saw the refusal. Another read in the code that the history stays pinned.
- **How it showed.** A release was retired while its writers were stopped. After a later rollback of another, a bare `--resume-writers` asked which of the two was meant. Had the first rollback failed, no node would have deleted any history again, and status hid the warning.
- **Cause.** Only `--resume-writers` ended a rollback, and nobody runs that for a release which is gone.
- **Fix.** The leader of group 0 ends the rollback of a retired release by itself, which frees its pins.
- **Test.** Without the fix, `TestARetirementEndsItsReleasesRollback` was refused its bare `--resume-writers`. No test retires a release whose rollback has failed.
