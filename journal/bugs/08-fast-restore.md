# The fast restore took a host backward

## How it showed

A restarted host answered with an older version of a row than before its crash. It took an origin that had been put back to before its region's
first link, or a relay of an earlier release, beside a region that a neighbour had fed.

    at 40.12s: east-host-0 went back from version 3 to 2 of row 80 of 94e60baa1f8/fp16[16]

## The cause

The origin's leader told a restarted relay that it held all that had ever been sent into its region ([the design](../restoring-a-relay.md)).
That is a claim about every sender there has ever been, so it needed a fence for what the feed had lost track of, a lease in the Raft log for earlier leaders,
and a record in the catalog that no neighbour had ever fed the region. The record rested on "no region goes back", and a backup goes back.
These were the seventh and eighth holes in that proof.

## The fix

The proof is gone, with its fences, its leases and the catalog's `Direct`. A copy is now restored in one of two ways:

- **Its frontier has passed its start.** Whatever it served had been published before the start, and the frontier covers all of that. A relay has only this way.
- **A plain host has caught up with every one of its relays, each of them restored.** Whatever it served came from one of them, and by the first way each holds all that it ever fed.

Neither depends on who sent what, or by which route. A host believes a relay that says that it is restored, and an earlier release could say so falsely.
So the feed protocol is now 3, and nodes of protocol 2 are refused with an error that says to upgrade. Logs, checkpoints and saved catalogs load as they are: the fields that are gone are skipped.

## Tests

`TestAnOriginFromBeforeTheFirstLinkCannotMakeAHostGoBackward`, `TestARelayOfAnEarlierFreshetCannotMakeAHostGoBackward` and `TestANodeOfFeedProtocolTwoIsRefused`.
`TestFaultsOfEveryKindWhileNodesAreRestored` and `TestFaultsInBurstsWhileNodesAreRestored` hold every restored copy to all that its region had.
The tests of fences, leases and direct regions went with that code, and so did six mutants.

## What it cost

A restarted relay, and a host that restarts while one of its relays is down, wait for the frontier. They ask for the missing rows ahead of their deadlines, which holds back the region's hot rows meanwhile.
Regions in a mesh always had to. A host whose relays are both up is as quick as before.

| on a full link, with a target of 100 s, in simulated time | before | after |
|---|---|---|
| a restarted relay is ready after | 3.5 s | 18.5 s |
| the same, just after a change of leader | 2.4 s | 18.5 s |

`TestOnAFullLinkARestartedRelayHurriesItsFrontierPastItsStart` prints the second column. With real processes, in one run each of
`freshet-lab run restart-behind-relay --size 32MB --regions 2`, where a host restarts a minute after one of its relays and the target is 10 minutes:

| in model seconds | before | after |
|---|---|---|
| ready after the host's restart (`ready_after_s`, which may be 300) | 11 | 227 |
| the rise in the region's staleness (`staleness_rise_s`) | 8.7 | 24.2 |

No lookup failed in either.

The upgrade to protocol 3 cannot be spread over days: a node that has not been upgraded gets no rows from one that has, and refuses at the bound.

## What was not tried

Guarding the proof again. The origin could stop proving once a relay reports a newer catalog than its own, but not if the region is cut off from the moment of the restore.

**Found by** the review that made the list of known bugs.
