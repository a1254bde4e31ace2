# A refill could bring back a deleted row

## How it showed

It was found by reading, and then shown in package `feed`. It has not been seen in a running cluster: the window is one round trip, and the host must be two bounds old.

    1 rows were vouched for. The relay has frontier 2, and holds 1 that were deleted at version 2

## The cause

An empty relay fetches rows from a host, and the origin vouches for them. It also vouches for the old value of a row that its feed believes the region to lack, so that the value can be a base.
If the sibling had that row's delete and had dropped the tombstone, it deleted by absence, and only what it found in its comparison. A row that was accepted just after that
stayed, and the sibling then moved the frontier past the delete.

## The fix

A refill leaves alone the rows at or below the horizon of any other session of the copy. That sender has all that is left of them, and sends it.

## Tests

`TestARefillBringsBackNoRowThatASiblingDeletesByAbsence`.

## What it cost

If the sibling dies before it has sent those rows, they cross the link. Nothing was measured.

## What was not kept

Not vouching for the base of a waiting tombstone. That misses a row that was deleted and then written again.

**Found by** a developer who was reading the code of refills.
