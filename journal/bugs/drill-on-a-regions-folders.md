# A drill's relay or host on a copy of a live folder joins the live cluster

**Fixed;** see the outcome below. When it was open, this file said: Any fix breaks another promise. This is what remains of [a wider bug](restore-drill-joins-the-live-cluster.md), which gave live readers a drill's value.

**How it shows.** A host of a restore drill is started on a copy of a live host's folder. Its `--relay` has no catalog yet, so it asks the relays that its folder remembers, and joins them.
A copy of a relay's folder has the catalog, and so the same addresses. That case has not been run.

**Found by** the author of the fix for the wider bug.

**Why it stays.** Take a live host whose disk has been moved to another machine, and whose `--relay` is down. Its folder, its flags and all that it hears are the same as the drill's host's, and so is all that it says to the live relays.
That one must join: a host [restarts even if its `--relay` addresses are gone](../../docs/relays.md#add-a-relay). So the drill's host joins too.

**Meanwhile,** start a drill's relays and hosts on empty folders, or keep it where it cannot reach the live nodes.

**Test.** `TestADrillsHostOnACopyOfALiveFolderKeepsAwayFromTheLiveCluster` is expected to fail.

**Outcome.** The argument above missed that the drill's `--relay` differs from the one that the folder was used with. A host now forgets its relays then, and a relay refuses the folder: [witnessing a cold start](../witnessing-a-cold-start.md). The test passes.
