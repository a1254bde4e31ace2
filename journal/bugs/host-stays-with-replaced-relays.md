# A host stayed for long with relays that had been replaced

**How it showed.** Two relays were cut off and replaced. A host started on an empty folder, met only those two, and rightly refused. It was still refusing 4 s after it could reach the new ones.

**Found by** `TestOldRelaysThatMissAChangeCannotRestoreAHost` with `-seeds 200`. Seeds 27 and 42 show it.

**Cause.** In the simulation, luck: a host there calls a relay that its catalog lacks one time in ten, and in those seeds it never did. [The test now tells it](../tests-that-were-replaced.md).
But a real host was slower than the simulated one. While all the relays that it knew were connected, it asked for news only every 15 to 45 s, and might then ask one of the old.

**Fix.** A host whose rows are past the bound [asks](../../internal/node/host/relays.go) every 1 to 3 s, as one with no relay does. It still picks whom to ask at random.

**Test.** `TestAHostWhoseRelaysArePastTheBoundKeepsAskingForOthers`.

**Cost.** In a region that is past the bound, each host makes one call to a relay about every 2 s.

## Hosts that know only dead relays

A tester followed the steps by which [a relay stands in](../../docs/relays.md#replace-a-relay) for a lost one, in a region of one shard. Its plain host refused from the bound on, and status said that all was well.
A host knows only its region's relays, and a relay knows only the hosts that have called it. So once every address that a host knows is dead, neither can find the other, and status cannot name it.
The steps left out that such hosts must be restarted with a new address. They now say so, and so does the host's log.
