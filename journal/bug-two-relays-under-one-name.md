# Two relays under one name can take a host backward

**Open.** A relay whose machine is gone may be started elsewhere under its old name. If the old process was only cut off, two now run.

**How it shows.** A host serves rows from the new process, restarts, and reaches only the old one and its old sibling. They vouch for older rows, until the bound has passed.
`TestAHostDoesNotGoBackwardBetweenTwoRelaysOfOneName` shows that with one relay in the region, and is expected to fail.

**What was fixed.** Where both reach a node, each used to end the other's connection, without end. Now the one at the address that the catalog records keeps its place, and the other is refused.
`TestARelayThatHasMovedIsNotDisplacedByItsOldProcess` shows that. It costs nothing. It needs the relay's own file to give the address that the origin's do.

**Why the rest is open.** The host is empty, and the old relays have heard nothing since the cut, so nothing that it can reach differs from an ordinary cut, in which it must answer.
The new process would have to wait instead, until a sibling confirms the move or the bound has passed. A change of name does just that, and is safe.
Keeping the name is how an operator says that the old process is dead, and is the only way to skip that wait. To close this, a move would have to count as a change of name, and that word be given some other way. That was not built.

**Found by** the review that made the list of known bugs, as a lead without a test.
