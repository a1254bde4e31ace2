# Every publish has a stamp and an expiry

**Problem.** An old value could overwrite a newer one in two ways. A publish without a stamp landed again when it was retried, and the API's own example was one.
And a publish that had timed out could lie in a buffer or a paused node, and land after another writer's later one. Only [a mirror's requests](bugs/sent-row-lands-late.md) expired.
Besides, both clients passed an answer whose checksum was 0.

**What a caller needs.** Once a publish has returned an error, it must be in the past: published or not, but never over a publish that begins later.

| option | verdict |
|---|---|
| An expiry on the caller's wall clock | A trainer whose clock is a minute slow could publish nothing, and one whose clock is fast would not be protected. |
| gRPC's own deadline | It is counted from when the server reads the request, so the very delay that matters is left out. |
| An expiry in versions | Versions follow the leader's wall clock, and stand still after a clock has run ahead. |
| Cancel the request, or open the writer again | Exact, but it needs the origin, and publishes fail when that is out of reach. |
| **An expiry on the monotonic clock of the process that logs the request** | Chosen. It needs only that this clock runs at least 99% as fast as the caller's. |

Only the last was built. The origin demands both fields. Leaving `expires` optional would have kept old gRPC callers working, and left them the bug.
A node that passes a plain `Publish` on checks the expiry on its own clock, and converts it to each leader's as a client does.

**The error waits for the expiry.** No copy of a request outlives its caller's deadline, so a timeout returns on time. A cancellation or a close cannot be foreseen.
It waits for the answers, or for the request's life: 10 s, or twice the last answer's round trip if that is longer, so that a long queue on a slow path does not expire.
A shorter life would make an overloaded origin refuse work that it has already received. Python's `Receipt.wait` also raised for one group while the batch's other parts were still being retried. It now waits for all.

**Cost.** One comparison, a few clock readings and about 20 bytes for each request, and nothing for each row.
After a change of leader the requests then in the queue are refused once and sent again, 25 ms later. A plain gRPC caller needs one more call when it changes node.

**What we got wrong.** `freshet salvage --partial` gave a missing partition an empty page with no checksum, and failed once checksums were demanded. That page now has one.

**Left.** The last requests of a killed process can land for their life, since nobody waits for them. A successor of the same name fences them.
A leader whose clock is [frozen](bugs/frozen-clock.md) extends every expiry.

## Tests

`TestAPublishThatWasGivenUpOnDoesNotLandLate`, its Python twin and `TestRowsNeedAStampAndAnExpiry` are new, as are cases for missing checksums.

The audit's `unstamped`, and `upgrade` from the real `8be687e0`, were each run twice with seed 963862, side by side on four cores. The first time, builds and other tests shared those cores.
Publishes in `unstamped` took 3 to 4 s, and both runs failed with a `hang`: the writer that gives up after 1 s was not acknowledged for 30 s. With the cores to themselves, as the audit requires, both held.

| replaced | by |
|---|---|
| `TestAnUnstampedPublishIsNotPassedOnTwice` | `TestAPublishThatIsPassedOnTwiceLandsOnce`, with the same lost answer and the same check of the row. |
| The mutant `origin-repeats-unstamped` | `origin-takes-unstamped`. |
| The audit's writer without stamps | It sends stamped batches out of order, the same malformed ones, and some without a stamp or an expiry, of which no row may be seen. |
| Plain calls in `e2e`, and stand-ins for nodes in both clients' tests | The same, with stamps, expiries and checksums. One that cleared `expires`, to test a cancellation alone, now extends it. |
