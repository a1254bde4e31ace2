# A host was restored while its frontier was held back

## How it showed

A host answered "not found" at version 2, crashed, and answered "not found" at version 1. In between it had begun to check its rows against an override,
with a relay that then died, and had caught up with another that had not heard of the override.

## The cause

Once a copy has given one row an override's version, its frontier stands still until a sender passes the override. The host still counted the second relay
as caught up with. It had that relay's rows, but "not found" is answered with the frontier, and it did not have that.

## The fix

`Receiver.advance` takes a sender's word that it is restored only if the copy's frontier has reached what that sender promised.

## Tests

`TestAHostWhoseFrontierIsHeldBackIsNotRestoredByItsRelays`.

## What it cost

Such a host refuses until one of its relays has passed the override. Nothing was measured.

**Found by** the review that made the list of known bugs.
