# A restarted node was never ready while a layer changed faster than its network took it

**Fixed.** No answer was wrong.

**Found by** a model that tested a region with real processes.

**How it showed.** A layer of 2 MB was published five times a second, to hosts with cards of 20 Mbit/s. Running hosts skipped versions, and stayed fresh. One that was restarted still said "catching up after a start" two minutes later.

**Cause.** A session was caught up only at a moment when no layer waited, and some version of this one always did. A restarted node asks to be verified only once it has caught up. The rests between layers, and compaction, waited for the same state.

**Fix.** "Caught up" has always meant that the receiver has all that its sender held at some moment. So once only layers are in the way, the session notes its copy's ceiling, and owes only the layers whose floor is below that ([`layers_due.go`](../../internal/feeding/feed/layers_due.go)).
The lowest floor is the first in the queue, so the test costs nothing. Sessions between sites are unchanged: they do not wait for that state before they verify.

**An option that we dropped.** Counting one finished transfer of each layer is not enough. A transfer that began before the moment carries an older version than the sender then held.

**Test.** `TestARestartedNodeBecomesReadyBesideALayerThatChangesFasterThanItTravels`, in the simulation, restarts a host and each relay. It failed before the fix.
The case that first showed it now has the host ready after 9 s, and a relay after 11 s, in one run each.
