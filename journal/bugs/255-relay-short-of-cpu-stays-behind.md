# A relay with little CPU to spare falls behind, and stays there

**Fixed,** in the simulation and in [`bench/shard faults`](../a-fills-tail.md): at 960,000 rows a second on full cores, no relay fell 2 s behind while all 19 hosts were filled. The large run in which it showed has not been repeated.

**Found by** a model that read the journal for known faults.

**How it showed.** At 870,000 rows a second in the lab's `ten-million.yaml`, 11 of 119 hosts dropped out.

**Cause.** That of the large run is unknown, and the run was not repeated. In the simulation, hosts that are behind are sent raw rows, which cost four times what forwarded ones do.
Each of their connections gets as much CPU as the one that brings rows in. So the relay itself passes the bound, and with it the hosts that had missed nothing.

**What was tried.** On one machine at up to 40,000 rows a second, a relay was paused for 10 s and then held to 1.35 times the CPU that it had needed. It caught up within 10 s.
At that rate much of its CPU is not for rows, so that rules nothing out.

The simulation then got a CPU, with the costs of docs/sizing.md and a guess for coding a row. Comparing and recording are free in it. Each pause was 4 s, under a bound of 6.

| who is paused | how connections share the CPU | CPU over the need | outcome |
|---|---|---|---|
| the relay, which has one host | in random order | 1.05; 1.2; 1.35 | fresh within 24; 12; 12 s. `172943cd` did about the same, so [bug 252](252-paused-host-never-catches-up.md) is not shown to be the cause |
| twelve hosts, whose other relay is dead | in random order | 1.1; 1.35 | hosts still refused after 72 s. A frame is a large part of a second here, so we take that for the model's fault |
| the same | equally | 1.1; 1.35; 2 | all within the bound after 24; 24; 12 s. In the first two the relay passed it too |

**The log alone is no fix.** It seemed to be one. But the simulated CPU read a block's count of rows from the link's code, and found about none in a block of bit planes, so forwarding had become free.
With the count mended, the host that had missed nothing still refused for 7 s of 18.

**Fix.** A connection's reader says when it has spent over three quarters of 100 ms on live rows. For the next second [only a few connections](../../internal/feeding/mux/ration.go), one for every four cores, may fill, compare or send a long backlog.
The others send 256 bytes every 2 s, so that nobody gives them up, and stop forwarding, since bases are made on the intake's path.

| tried, with 11 of 12 hosts empty and 1.2 times the CPU that keeps all fresh | outcome |
|---|---|
| nothing | the twelfth host refuses after 7 s |
| a byte of catching up for every eight taken in, shared by all (`git log --grep "keep a small share"`) | the same. Bases were not counted, and eleven sessions that each get less than the write rate never finish |
| one connection at a time, and a whole turn for the others every 2 s | the same: those turns alone took more than the CPU |
| **one at a time, and 256 bytes for the others** | it never refuses, and all are restored after 69 s |

**Tests.** `TestARelayWithLittleCPUToSpareKeepsUpWhileItsHostsCatchUp` and `TestARelayKeepsUpWhileItFillsItsHostsAndTheFillsEnd` both fail if the simulation does not pass on that sign, as a real connection does.
Replaying the log is never held back. It costs a quarter of what raw rows do.
