# A plain host that crashes before it has saved loses the last copy

**Outside the fault model.** When it was open, this file said: Three fixes have narrowed it, and none closes it: [saving on proof](26-host-keeps-last-copy.md), [on suspicion](said-to-hold-before-it-saved.md), and [beside another partition's loss](silent-partitions-unsaved.md).

**How it shows.** The origin is restored from a backup, and the relays lose their folders too, so that only plain hosts have some acknowledged publishes. Each of those hosts crashes before it has had a sign of the loss,
in the 3 s that it then waits for marks, or during its save. The rows are gone. That takes the loss of both origin disks that had them, which is more than promise 1 allows for.

**Cause.** A plain host has its rows only in memory, until a clean stop or such a sign.

**Why no earlier save can close it.** The crash may come at the very moment at which the other copies are lost, before any message could tell of that. Only a host that had each row on disk before it served it would be safe.
That was not tried: it is more than a relay does, and would have every host write all that it is fed.

**Meanwhile,** stop plain hosts only with SIGTERM after a loss at the origin, or wait until status says that they hold the lost publishes.

**Test.** `TestAHostKeepsTheLastCopyThroughACrashBeforeItsSave` is marked as expected to fail. Its control crashes the host 8 s later, and passes.

**Found by** the authors of those fixes.

**Outcome.** Every disk that had the rows is gone, and then the last memory. docs/guarantees.md lists that in its fault model. The test keeps its control, also with an origin that feeds nobody, and the other case was deleted. It is [back as an expected failure](303-tests-that-ci-did-not-run.md).
