# An override discarded the rows of a running node that was still loading

**How it showed.** A laggard went on alone while the node that had 3 million more acknowledged rows was loading its checkpoint.

**Cause.** A node that was loading dropped questions, and so passed for down.

**Fix.** It now replies that it is busy, and no member goes on while one says so. Before that, while it reads its log, its port is open and silent: the command waits for such a node too.

**Tests.** `TestAnOverrideLosesNothingThatARunningNodeHoldsWhileItLoads`, `TestAnOverrideKeepsTheRowsOfAMemberThatIsStillLoading`, `TestAnOverrideWaitsForANodeThatIsRunningAndSilent`.

**Cost.** A paused node looks the same, and blocks an override until it is resumed or killed. The command says so.

**Found by** the review that made the list of known bugs.
