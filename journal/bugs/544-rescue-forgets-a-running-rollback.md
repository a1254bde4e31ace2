# A rescue forgets a rollback that was running

**Fixed.** See also [556](556-rescue-forgets-a-live-rollback.md). Found by a model that tested rescues, with a script on the real programs. The waiting release was promoted with most of its bad rows.

- **Cause.** Only group 0's log had the rollback.
- **Fix.** While it runs, the catalog has it as an unfinished load.
- **Test.** `TestARollbackThatWasLostHalfWayHoldsASwitchBack`.
- **Cost.** One more catalog before such a rollback's first row.
