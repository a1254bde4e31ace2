# After a wrong clock, a rollback or `export --at` takes the wrong minute, and succeeds

**Open.**

**Found by** models that read the design, the documents and the journal.

**How it showed.** In the ledger's own rig, a leader is 5 minutes slow from 12:00 to 12:15. A rollback to 12:08 keeps the writes up to 12:12. It has not been played on real processes.

**Cause.** A restore point is a version, and versions are dated by one leader's wall clock. `dating` marks only the moment at which versions stalled.

**What was tried, and what is left.** We worked through a rule on the log alone, and did not build it: the step forward that ends the error looks just like 5 idle minutes. Taking the first such gap is unsound, and taking all voids the history after every pause.
A fix needs evidence from outside the log: each leader logs the steps of its wall clock against its boot clock, or group 0 numbers restore points that most nodes' clocks agree on. Only the second could also keep a batch whole.

**Test.** `TestARollbackToWhenAClockWasSlowIsExactOrRefused` is expected to fail.
