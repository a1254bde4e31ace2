# Toward the full rate

[The earlier runs](three-million-rows.md) carried 3 million rows a second on 928 cores, and failed at 10 million on 1,840. The origin and the shard have since been rebuilt.

## The first question

This was written before any machine was borrowed.

**Do the new costs, and the isolation of a slow node, hold on unequal machines and a real network?** One machine cannot say: its cores are equal, its network costs almost nothing, and it carries a quarter of the rate to one region.
The step is [`three-million.yaml`](../lab/machine/three-million.yaml), on half of the earlier cores. The same machines then play it with exact rows, and with [a region cut off](../lab/machine/three-million-cut.yaml), since this is the cheapest step in which to do that.

| | what one should need, with its tunnel | machines |
|---|---|---|
| origin, with six groups each | 2 cores for 128,000 rows a second, and 2 for 0.9 Gbit/s each way | 24 of 8 cores |
| relays, in four shards | 2 cores for 770,000 rows a second, and 0.7 | 30 of 4 |
| the wide shard's relays | the same, and 0.5 Gbit/s for each of four hosts and a sibling | 2 of 8 |
| plain hosts | 0.7 cores, and 0.6 | 16 of 3, and 3 more in the wide shard |
| 64 trainers, and the readers | 3 cores, and 1.5 | 7 of 8 |

That is 82 machines and 449 cores.

## What was mended first

- **The history was not scaled.** On separate machines the lab left it at 30 real minutes, which at these speeds fills a disk of 8 GB within the run. It is now 30 model minutes, as on one machine.
  Setting it in the file would have spoiled the run at its very end: the parts compared a printed setting, which held a pointer's address.
- The scenarios now expect all that a step must show. They lacked the limit on a publish's stall, a wide shard, and the cut.
- The rehearsal plays the cut too.
- The model is 8 GB at speed 50, and was 10 GB at 40. The rate is the same. With half as many origin nodes, the larger model and its log would not fit on their disks.
