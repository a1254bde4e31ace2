# A relay with little CPU to spare falls behind, and stays there

**Open.** That it falls behind now repeats in the simulation. That it stays there does not.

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

**What is left to try.** Let a relay's intake, and the blocks that it forwards, have a core before any raw rows do.

**Test.** `TestARelayWithLittleCPUToSpareKeepsUpWhileItsHostsCatchUp` is expected to fail.
