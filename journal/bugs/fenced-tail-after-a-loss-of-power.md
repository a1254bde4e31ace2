# A fenced trainer's last publish came back after a loss of power

**How it showed.** All origin nodes lost power while the leader had a publish that no other node had. It started on an empty folder, and the operator fenced the trainer and rolled back. When the folder returned, that publish was merged over acknowledged rows.

**Found by.** A tester of rescues.

**Cause.** After a restart of all voters [no election makes a tail void](fenced-tail-comes-back.md), since they [may be on backups](newer-by-one-publish.md). And a merge knew no writers.

**Fix.** A group remembers the last version at which a writer was replaced. If that is after the fork, and no override is, every row that a member would have merged by itself is in doubt. The folder stays, and status says so.

**Tests.** `TestAFencedTrainersLastPublishDoesNotComeBackAfterALossOfPower`, and cases in the ledger's table of verdicts.

**Cost.** The logs cannot tell this case from a restore. So if a trainer has restarted onto a restored origin that was not overridden, the operator has to salvage a returning member's folder and import that. Checkpoints and `RescueRequest` have a new field.

**What failed.** At first the rule held for every salvage. But a region's rows were published for sure, and the audit's `restore-relays` found them left in doubt.

**Left.** An override and a salvage [each undid this](fenced-tail-after-an-override.md).
