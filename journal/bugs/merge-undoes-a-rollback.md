# A member that returned after an override undid a rollback

**How it showed.** Two members acknowledged a bad publish and were lost. The operator overrode, and imported an export. When one of the two returned, the bad publish was merged over the rollback, and deleted rows of the export.

**Found by.** A tester of rescues.

**Cause.** An import publishes only the rows that differ. So the merge took the others for untouched, and also those that were rightly absent.

**Fix.** An import first opens the writer `freshet-import-began` in every group, and the group remembers that version. If it is after the fork, every row that a merge or a salvage would have taken is in doubt. The folder stays, and status says so.

**Tests.** `TestARollbackOutlivesAMemberThatComesBack`, and cases in the ledger's table of verdicts.

**Cost.** An import of any table puts the lost rows of all tables in doubt, and the operator has to choose with `--doubtful`. Checkpoints have a new field, and one writer's name is taken.

**Left.** An import by an earlier release's command leaves no mark, nor does a rollback by a program of one's own that skips equal rows. [The first now counts as a comparison](1223-merge-undoes-an-unnoted-rollback.md).

**Outcome.** Any opened writer now puts a salvage in doubt, and nothing is merged unasked. [The design](../no-guess-between-histories.md).
