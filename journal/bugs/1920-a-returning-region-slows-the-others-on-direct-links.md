# A region that returns makes the others staler, though each has its own link

**Open.** It repeats, and its cause is a guess.

**Found by** a model that replayed [a run that had been put down to busy cores](../tries-against-relays-and-hosts.md).

**How it shows.** `freshet-lab run storm --size 16MB --seed 101077`, once, on three cores that were 63% busy, after "Keep serving regions within their target before any catching up". So the cores were not the cause.
Europe was not ready 40 minutes after its cut, and `others_rise` was 2.29, where 0.1 is allowed. No other region refused, and none of 21 million rows was wrong. Times are in model seconds.

| the other three regions | before and during the cut | at their worst, 15 to 35 minutes after it |
|---|---|---|
| mean staleness | about 45 | about 230 |
| the stalest row, against a target of 600 | about 450 | 738 |
| rows in the backlog of each | about 6,000 | about 10,000 |
| their links | full | full |

**What that shows.** They lose nothing during the cut, and no bandwidth after it. So from Europe's return on, the same bytes carry fewer of their rows, or worse ones.

**The guess.** The lab sets `feeds.memory: proportional`, which is 24 MB here. While Europe is cut off, [its overdue bases give way first](../../internal/feeding/backlog/shed.go). Once it is connected they no longer do,
so the others' bases would be dropped too, and their rows cross whole. The default limit is at least 8 GB, and the same scenario passed at 128 MB.
To test the guess, replay it with the default limit, or count the rows with no base. If it holds, a receiver that is past the bound should lose its bases before one that is serving.

**Test.** Only that run of the lab.
