# An empty Raft entry in mid-term left a partition unfed

## How it showed

A relay's session stayed open with no rows and no Progress, until the leader changed or the connection broke. The region refused the partition at the bound, with every node up.

## The cause

Raft turns a change of members that it is not ready for into an empty entry. Package `group` took every empty entry for a new term. The leader's copies then forgot
which sessions were waiting for a lease, and never granted it. Neither end of a session had a time limit.

## The fix

Leases went with the [fast restore](08-fast-restore.md), so no session waits for the log, and empty entries reach no copy.

A session that stands still is now ended whatever the cause (`replica/stall.go`), after a quarter of the target and at least 10 s:

- The receiver ends one that sends nothing while its connection is alive. It waits twice as long each time, up to 16 times, until that sender gets a Progress through.
- The sender ends one whose receiver is behind while it finds nothing to send, and queues its backlog afresh.

## Tests

`TestAnEmptyEntryInTheMiddleOfATermLeavesNoRegionUnfed`, `TestALeadersMachineHearsOfNoNewTermWhileItsMembershipChanges` and `TestASessionThatMakesNoProgressIsOpenedAgain`.

## What it cost

Nothing that was measured. A session that goes on sending other rows while one is stuck counts as making progress: from outside it looks like a first load.
The sender does not watch a session under the `top-k` policy, which holds rows back on purpose, or one that is forwarding blocks.

## What failed

Counting silence by the clock alone also ended every session of a node that had been paused.

**Found by** the review that made the list of known bugs.
