# Three million rows a second

## The question

This was written before any machine was borrowed.

One machine of 32 cores feeds four regions at 308,000 rows a second, and then its cores are gone. It has no real network, one disk, and three origin nodes.
**Does the rate grow with the machines while four regions are fed, and does it hold when an origin leader and a relay lose power at the peak?**

The first step is ten times that rate: [`three-million.yaml`](../lab/machine/three-million.yaml). The smallest cluster that should carry it:

| | need, from the costs on one machine | machines |
|---|---|---|
| origin | 3.1 million × 25 µs is 78 cores with exact rows, before small entries and tunnels. 20 Gbit/s come in, and a small virtual machine has moved 1.4 | 24 of 6 cores |
| relays | a quarter of the rows × 3.3 µs is 2.6 cores. A shard of 3.4 GB needs 5.7 GB of a disk of 8 | 32 of 4 |
| plain hosts | the same × 2.4 µs is 1.9 cores | 16 of 3 |
| 64 trainers, and the readers | 8 µs a row is 25 cores, and they send 6.6 Gbit/s | 16 of 3 |

That is 88 machines and 368 cores. A run takes about seven minutes, or 43 core-hours.
