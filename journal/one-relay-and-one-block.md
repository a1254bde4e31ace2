# A host listens to one relay, and level hosts share a feed

**The problem.** Both relays of a partition sent every row to every host, and each kept a backlog and coded a block for each.
That is the cost that grows with the fleet. In a profile of a relay with eight hosts, the network was a tenth. Recording, choosing and packing rows were over half.

`freshet-lab serve --parts feeding --size 128MB`, with TLS, at 50,000 rows a second, on five shared cores. Two rounds each, in microseconds for each row:

| | both relays, 2 hosts | 8 hosts | so a further host | the host itself |
|---|---|---|---|---|
| Both relays feed every host | 14.6, 14.1 | 34.0, 34.1 | 3.3 | 3.0 to 3.7 |
| Only the importer does (295ab26) | 11.4, 10.5 | 22.0, 20.9 | 1.75 | 1.9 to 2.2 |
| **And level hosts share its feed** (e259de0) | 10.2, 9.7 | 12.2, 12.4 | 0.39 | 1.9 to 2.1 |

We then ran the three in turn, three times, at 64 MB. But the machine's own host took up to half of its time, and six of the nine runs fell short of the rate.
A further host cost 4.2, 3.5 and 2.9; 2.4, 2.3 and 1.6; and 1.4, 1.7 and 2.0. The last three all met the noise, and published less than half the rows.

## The standby has no session

A standby that kept a record for each host would save only the bytes: it cannot take a row out of that record without hearing that the host has it.
A frontier cannot tell it so, since on a full link that is ten minutes old. So the standby keeps nothing, and a change of relay is a new session like any other.

Its opening comparison reads every row, which by our estimate takes a minute at full size, and no row used to leave before it ended. Across a budgeted link
that is right. Inside a site a row sent twice costs little, so rows now flow beside the comparison. Only the frontier waits.

A host follows the relay that imports, and not a fixed one. That relay has each row first, and when it dies its sibling has nothing new until it imports too.
The host takes from both while it is not restored, which keeps the rule for restarts as it was; while neither imports; and after three missed pings.

We killed one relay of each region and later paused the other, at speed 15, with eight times the budget so that no backlog would hide the cost.
The worst minute's rise in mean staleness was 10.8, 10.1 and 7.4 s before, and 10.8 and 6.8 s after. A sibling waits four real seconds for a paused relay, which would explain both.
Seven of twelve such runs were void, four of them with the change, because the lab's trainer fell behind on the busy machine.

**What we gave up.** A path from the importer that is slow, but never silent, is no longer gone round. And a relay's restart costs its hosts two comparisons in place of one.

## The convoy

This has since been replaced by [forwarding coded blocks](forwarding-coded-blocks.md).

Sessions that have nothing left to send join one feed. Whichever has a turn codes the next block, and puts it in every member's outbox.
A member that has not been level for 256 messages copies the shared backlog and goes on alone, with no comparison. It joins again when it has caught up.

Our first rule let a member stay while its outbox was short. But a Progress goes only after the outbox, so a host that was always
one block behind another would have got rows and never a frontier. The simulation did not find that. A test now does.

With all of this, 2,000 seeds of the simulation pass. Four runs of `tangle` on a crowded machine were void, because the lab's trainer fell behind,
as it did there with the old code too. It passed once it had that machine nearly to itself, and in a mesh on another.

**Not done:** a host that starts still takes what it lacks from both relays, and alone. Filling one costs the relays 5.6 µs a row, as before.
