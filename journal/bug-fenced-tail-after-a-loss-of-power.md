# A fenced trainer's last publish comes back after a loss of power

**Open.** All origin nodes lose power while the leader has a publish that no other node has. It starts on an empty folder, and the trainer is fenced. When its folder returns, that publish is merged over acknowledged rows.

**Found by.** A tester of rescues.

**Cause.** After a restart of all voters [no election makes a tail void](bug-fenced-tail-comes-back.md), and a merge knows no writers.

**Test.** `TestAFencedTrainersLastPublishDoesNotComeBackAfterALossOfPower`, which is expected to fail.
