# A relay that was refilled took twice its rows

## How it showed

A relay that started on an empty disk fetched 1 GB of rows from a host, with `feeds.memory: 64MiB`. It peaked at 2.09 times its rows.

## The cause

A host is not trusted, so its rows are kept apart until the origin has vouched for them. They were freed only when all had been copied, and nothing counted them.

## The fix

Each fetched row is freed once it has been checked. Rows arrive and are checked in order of key, so whole pages go back to the system as the copy grows (`store.Table.Retire`).
A relay with an old disk does hold two versions of a row for a while. What it holds beyond its sender's size is charged to `feeds.memory`, and the fetch stops when that is spent.

## Tests

`TestARefillHoldsFewRowsTwice` and `TestRetiredRowsGiveTheirMemoryBackAndLeaveTheOthersIntact`. With `-heavy`: `TestARelayThatIsRefilledStaysWithinItsMemory`, in which the relay now peaked at 1.22 times its rows.

## What it cost, and what is left

With an old disk and a tight `feeds.memory`, part of a refill now crosses the link. A lying host that sends its rows out of order can keep pages from being freed until the checks end, and so can still cause a second copy.

**Found by** the review that made the list of known bugs.
