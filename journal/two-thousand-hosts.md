# What an idle host costs

**The problem.** Hosts talk only to their relays, so the origin and the links should not notice 500 in a region. To show that with real processes on one
machine, each must cost little. With 504 hosts of 1.3 MB (`fleet`, one region, 32 MB at speed 5), each took 1.8% of a core and 16 MB of its own.
Four regions would have needed 37 cores.

A host with so little to do spends its time waking up: 50 ticks a second, 10 checks of its health for watchers that it did not have, and 14 other polls.

- A host now ticks four times for each ping, which is 8 times a second.
- Health is polled only while someone watches it, and the other polls are half as frequent.
- A relay no longer sends hosts its offers, which changed each second and which only relays read. Nor does it list all hosts for a host that asks
  for the tables, which cost it the square of their number.
- The collector's headroom follows how fast garbage is made, from 1 MB up.

The same run then took 0.62% of a core for each host, and each relay 0.37 cores in place of 0.47. A host in `fleet`, with twice those rows, has 9.7 MB of its own and 7 threads.

A relay's profile is now system calls and wake-ups, one for each small frame. Gathering frames for 20 ms would cut that, and add as much to every
row's staleness. At 0.1% of a core for each host it is not worth it.

**The lab** needed more than Freshet did. A site had room for 254 machines, and probing every host 20 times a second would have been most of the load.
It now probes a region's hosts at most 500 times a second in all, and gives each host of a crowded region `GOMAXPROCS=1`.

Our first comparison used the reference budget. On a full link the bytes are equal by construction (2,706,369 against 2,712,607), so it showed
nothing. `fleet` has eight times that budget.

On one machine the lab and 2,016 hosts needed more than we had to spare, and most runs did not count. So `freshet-lab node` now runs many nodes on each of several machines.

## What a busy host costs

A relay codes each row anew for each host. With eight hosts, a tenth of its time went into growing each block from nothing, and more into collecting what that left.
Making a block in scratch memory and copying it once took a further host from 3.2 to 2.0 µs for each row, for both relays together. The two were run one after the other, on a machine whose speed drifts.

Two larger savings [came later](one-relay-and-one-block.md). Hosts that are level could share one coded block. And a host could take its rows from one relay, and only the frontier from the other, which would halve CPU and bytes.
