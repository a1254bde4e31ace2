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

Before it, `crowd`, `slow-origin` and `bench/shard faults` had passed on one machine, the last in one run. Both rehearsals were played, though on cores that other work was starving, so they tried the steps and not the figures.

## Run 1: failed, in the regions and at the origin

The program was `b792c92d`. The machines were virtual, with AMD EPYC cores that have AVX2 and no AVX-512, and none was left out. Their network is a tunnel that takes their own cores, so packets between sites had 9,000 bytes.
The run took 86 core-hours. **No row was lost or wrong** in 61.6 million that were checked, and the fullest window was 0.96 of the budget.

| | before the faults | whole run | limit |
|---|---|---|---|
| rows a second acknowledged | 3.08 million, all that were offered | 96% | 98% |
| publish p99 | **4.6 s** | 4.7 s | 250 ms |
| mean staleness in the worst region | **5.2 s** | | 0.3 s |
| `total_error` | 3.9e-4 | | |
| longest stall of a publish | | **10 s**, at which 127 gave up | 3 s |
| other nodes that dropped out | | **21** | 0 |
| µs a row: origin; relay; host; lab | 23.6; 2.9; 1.0; 8.6 | | |

The worst origin machine lost 49% of its time to its host, the worst relay 39% and the worst plain host 55%. Five of the 24 origin machines lost a quarter or more.

**The regions collapsed as they used to.** A healthy relay took 1.9 of its 4 cores, and its machine was three quarters busy. In the first 15 s, `auto` was on its finest grid and groups were changing leaders, and most relays fell behind their sibling once.
The sibling's log was full after 140,000 rows of a partition of 217,000, so the feed left it for a backlog. Keeping bases and coding blocks again then took a third more CPU than forwarding, and the receiver had the dearer code to decode.
Such feeds never came back. The relays also kept one core for lookups while they were behind, which is the idle quarter that the earlier runs could not explain.

`bench/shard` had not shown this, because its relays may use any of 32 cores. We had expected the log to have ended this collapse, and were wrong: it had ended it for hosts whose relay has cores to spare.

**The origin kept its rate, but not its latency.** While no group moved, the median publish took 60 ms, and the p99 of five seconds was 170 to 700. Slow nodes went from sick to a trial, to their whole load, and to sick again within half a minute.
One such turn, in which two nodes also stepped down without handing over, held publishes for 5 s. After the loss of power the latency did not settle again.

The origin's cost of a row is twice that of `crowd`, and half of it is the kernel's. It was 31 µs on twice as many machines before.

## The second question

This too was written before any machine was borrowed for it.

The relays' collapse was reproduced on one machine, with relays held to four cores, and mended. The origin's spikes were traced in the records to a throttle that held back a node which had just gained groups. That was mended with tests, but not reproduced.
**Does the step now pass?** The workload, the seed, the faults and the limits stay. Two things follow from run 1's measurements:

- Relays get 5 cores and origin nodes 7, since a healthy relay's machine was 75% busy and an origin node's 58%. That is 447 cores.
- There are 96 groups, and were 144. A third of the origin's CPU went by the part, and a part had 7 rows.

## Runs 2 to 4: no collapse, and no pass

The program was `042093c9`, and the three runs had the same 83 machines. These had AVX-512, which run 1's lacked, so **the runs do not show what the code gained and what the machines did.** Together they took 209 core-hours.
No row was lost or wrong in any of them, in 68, 83 and 69 million that were checked. The fullest windows were 0.91, 0.98 and 0.98 of the budget. Each run acknowledged at least 99.8% of the 3.08 million rows a second that were offered.

| | 2: loss of power | 3: a cut | 4: loss of power, exact | limit |
|---|---|---|---|---|
| publish p99, ms: before the faults; whole run | **1,495**; 804 | **278**; 362 | **377**; 659 | 250 before |
| mean staleness in the worst region, s: the same | 0.23; 0.14 | **0.56**; 10.4 with the refusals | 0.83; 0.80 | 0.3 before, with `auto` |
| `total_error` ×1e-6: the same | 29; 25 | 31; 168 | 115; 108 | |
| longest stall of a publish, s | **5.9** | 2.95 | 1.6 | 3 |
| other nodes that dropped out | 0 | 0 | 0 | 0 |
| rows that a lookup could not get | 0 | only in the cut and after it | 0 | 0 |
| µs a row: origin; relay; host; lab | 14.5; 2.0; 0.61; 6.8 | 14.4; 2.1; 0.61; 6.7 | 21.8; 1.4; 0.55; 6.7 | |
| most time stolen: origin; relay; trainers | 45%; 38%; 39% | 30%; 38%; 11% | 21%; 36%; 17% | |
| the cut region is ready for good after, s | | **119**, when the writes ended | | while they go on |
| rise of the other regions' mean, s | | 0.002 | | 0.1 |

The lab also called run 2 void, since one machine was 86% busy. We count it as failed.

**Run 2's two misses were mostly one trainer's machine.** It lost 37% of its time to its host, and had a p99 of 3 s and the stall of 5.9 s, a minute before the faults. On the other seven the p99 was 270 to 299 ms, which still misses, and the loss of power stalled them for 1.5 s.
The step allows no machine to be left out, so those are explanations and not the result.

**The p99 is that of the slowest of 24 nodes.** The median publish took 26 to 44 ms on those machines. A batch has rows for every group, so it waits for whichever machine is being robbed at that moment.
Nodes shed groups within a second or two, but they take all of them back 13 s after a quiet trial, and several did so more than once in the run. A verdict that is remembered for longer is the first thing to try.

**Nodes that have fallen behind still come back too slowly.** In runs 2 and 4 the relay that lost power was not ready while the writes lasted. In run 2 its sibling had filled all 24 of its partitions 27 s after its start, and it was ready 45 s later, when the writes ended.
In run 3 the whole region was ready 27 s after the cut ended. Then three of its nodes dropped out again, and two stayed out nearly until the writes ended. Before that run's cut, some rows were already 28 s late on a node.
We first took both for a shortage of CPU. The first is most likely [a verification that waits for an audit](bugs/1040-verification-waits-for-an-audit.md), on machines that were half idle. The second was [a relay that lost two thirds of its time](bugs/1041-starved-relay-holds-its-shard-back.md), and kept its imports.

**The first seconds are rough.** In run 3 the p99 of the first 20 s was 4 to 7 s. The warm-up hides that, but a real trainer that starts at its full rate would see it.

## The third question

This too was written before any machine was borrowed for it.

The steps were to be climbed in order, and the first has not passed. But we have since been asked to find the hard cases first: to run the main job at the largest size that can be had, and to show where its time goes.
So the next run is no attempt to skip a step. It is a measurement, and its figures will be reported whatever they are.

**What breaks first at 23 million rows a second, and where does the time go?** One machine carries a twentieth of that rate with three origin nodes. It cannot show what grows with 1,024 trainers times 128 nodes, or what the slowest of 300 machines does to the rest.
Larkfeed's 3 TB and 2,000 hosts cannot be had. The most that can is 2,048 cores, and by the costs below the rate needs all of them for two regions. So that is also the smallest cluster that answers the question.

## Run 5: 19.4 of 23.2 million

The program was `683bab07`, and the scenario [`twenty-three-million.yaml`](../lab/machine/twenty-three-million.yaml). It had 323 machines with 2,047 cores: 128 origin nodes, 96 relays, 51 plain hosts, and 48 machines for 1,024 trainers. None was left out. It took 477 core-hours, a third of them to start the machines.
**It failed, but it did not collapse, and no promise was broken** in 233 million rows that were checked. The fullest window was 0.93 of the budget. The lab called the run void too, since two trainer machines fell up to 16 s behind.

The origin acknowledged the whole rate from 10 to 100 s, and fell twice to 16 or 17 million. [Where the time goes](where-the-time-goes.md) has the table and the causes. These were then changed:

| cause | change |
|---|---|
| A leader could have only 4 MB on its way to a follower, so a slow follower fell behind for good | [more appends in flight](appends-in-flight.md) |
| A robbed leader could not hand its group over, stepped down, and was elected again | it holds proposals back until its heir has the log |
| An import went back to a relay that was still far behind, and its session began again every 0.3 s | see [bug 1041](bugs/1041-starved-relay-holds-its-shard-back.md) |
| `auto` planned 90% of a link of which 72% could be used | [more slack among many senders](slack-among-many-senders.md) |
| Every heartbeat made a trainer go through all groups and nodes | it keeps the highest claims |
| The lab stopped a trainer once 23 of its calls were open | it allows about 68 |

## The fourth question

This too was written before any machine was borrowed for it.

**With those changes, does the same cluster carry the whole rate through its slow machines and the faults, and where does the time go then?** Each cause was reproduced on one machine or in the simulation, but only this size has enough slow machines to show what they do together.
The workload, the seed, the faults, the limits and the machines' sizes stay. Nodes keep their data on a disk of 32 GB, since those of 8 GB filled; the two that lose power cannot. The lab now writes half of each machine's memory once before the run.

## Run 6: no better, on worse machines

The program was `1ed9a8c0`. The machines were new ones of the same sizes. They had AVX-512, which run 5's lacked, but lost twice as much of their time. So **the two runs do not show what any change gained.** This one took 476 core-hours.

| | run 5 | run 6 | limit |
|---|---|---|---|
| million rows a second that the origin acknowledged, of 23.2: the minute before the faults; all 210 s | 20.7; 20.5 | 22.7; 20.4 | 98% |
| the lab's `published_share`, which counts a call when its last row is acknowledged | **0.84** | **0.80** | 0.98 |
| a row's publish before the faults: median; p99 | 363 ms; **13 s** | 289 ms; **141 s** | p99 of 250 ms |
| mean staleness in the worse region, s: before the faults; whole run | **3.7**; 2.5 | **4.7**; 5.5 | 0.3 before |
| `total_error` ×1e-6: the same | 1,359; 1,064 | 1,360; 1,602 | |
| of that, rounding | 54 | 189 | |
| longest stall of a publish | **39 s** | not measured; calls took up to 2 minutes | 3 s |
| relays and hosts that failed a probe without a fault, of 147; those whose own log says that they refused | **129**; 22 | **147**; 16 | 0 |
| rows that a lookup could not get | **12,721** | **168,403** | 0 |
| fullest window of the budget | 0.93 | 0.67 | 1 |
| rows in shared blocks | 74% | 88% | |
| origin's µs a row, before the faults | 20.7 | 16.4 | |
| leaders that stepped down without a hand-over | 124 | 11 | |
| time stolen from origin machines: mean; worst | 7%; 53% | 16%; 71% | |
| violations, in about 230 million rows checked | 0 | **52** | 0 |

One of run 6's 52 violations is a trainer machine that lost 72% of its time, fell 146 s behind, and had not finished its last checks when the machines had to be given back. So its 48th of the rows was never compared at the end. That machine also set the p99.
The other 51 are [bug 1140](bugs/README.md): a row that was published again with the same value got a new version. No row was lost, and no wrong value was served.

**One of our changes was a regression.** The larger appends let a leader flood a slow follower with copies of one append, and two groups all but stopped for the first minute. [Where the time goes](where-the-time-goes.md) has that and the other causes.
They were mended afterwards on one machine. **Those fixes have not run at this size,** since the two runs took 953 of the 1,000 core-hours that we had.

## The fifth question

This too was written before any machine was borrowed for it.

Since run 6, each group has [its own room](a-room-for-each-group.md) in the intake, [slow followers give way](slow-followers-give-way.md), and hosts have [no backlogs](rounds-in-place-of-backlogs.md). **Does the tail go, when machines are unequal?** And is a relay that lost power now ready while the writes go on?

The full rate was to be run again only once the lab's `slow-followers` keeps every publish within 3 s. It does not. It measured 3.3 and 2.99 s with no history. With the default history and disks that take 55% of that greater need, it measured 20.7 s on `c18d1f92`, in one run on a machine that other work was crowding.
A run of 480 core-hours would most likely show only that again. So the step is `three-million.yaml`, unchanged, on the 83 machines and 447 cores of runs 2 to 4. It was rehearsed on one machine first.

## Run 7: the origin holds, and two relays refuse

The program was `c18d1f92`, with packets of 9,000 bytes between sites. The run took 74 core-hours. **It failed. No row was lost or wrong** in 67.7 million that were checked, and the fullest window was 0.88 of the budget.
The worst origin machine lost 54% of its time, the worst relay 20% and the worst plain host 26%, as means of the whole run. The lab called the run void too, since one relay's machine was 81% busy.

| | before the faults | whole run | limit |
|---|---|---|---|
| rows a second acknowledged | 3.05 million | 99.9% | 98% |
| publish p99 | **296 ms** | 979 ms | 250 ms before |
| mean staleness in the worst region | **1.64 s** | 0.72 s | 0.3 s before |
| longest stall of a publish | | 2.2 s | 3 s |
| other nodes that dropped out | **2** | | 0 |
| µs a row at the origin | 17.0 | 16.6 | |

The origin's tail did not come: a batch's p99 stayed near that of the best earlier run, on origin machines that lost more time than any of runs 2 to 4. The regions were worse than ever since run 1.
A relay that gets its whole shard from its sibling needed more than that one connection carried, which is [bug 1910](bugs/1910-standing-by-relay-falls-behind-on-a-full-network.md).

## The sixth question

This too was written before any machine was borrowed for it.

Bug 1910 was reproduced on one machine with a host, and fixed. But what limited the connection was only inferred. The division of the links and the store's tombstones have changed too.
**Do the relays now keep up, and does the budget still hold with 24 senders?** The scenario and the machines' sizes stay.

## Run 8: fresh, once it has settled

The program was `ce49b0dd`, on new machines that had no AVX-512. So **the two runs do not show what the fix gained.** It took 72 core-hours. **It failed. No row was lost or wrong** in 68.0 million that were checked, and the fullest window was 0.85 of the budget.
The worst origin machine lost 17% of its time, the worst relay 62% and the worst plain host 30%. The lab called the run void too, since that relay's machine was 90% busy.

| | before the faults | whole run | limit |
|---|---|---|---|
| rows a second acknowledged | 3.06 million | 99.8% | 98% |
| publish p99 | **430 ms** | 884 ms | 250 ms before |
| mean staleness in the worst region | 0.13 s | 0.32 s | 0.3 s before |
| longest stall of a publish | | 2.1 s | 3 s |
| other nodes that dropped out | | **2** | 0 |
| µs a row at the origin | 20.3 | 19.7 | |

Both nodes that dropped out were relays that lost about 60% of their time, and had no CPU left. No relay with idle cores fell behind its sibling. But only two sound ones stood by, for 15 s each, so the fix of bug 1910 was hardly tried.
The minute of warm-up, which the figures leave out, was far worse than in run 7: see [bug 1911](bugs/1911-groups-move-in-a-storm-at-the-start.md). [Where the time went](where-the-time-goes-at-three-million.md) has the table.

## Where the steps stand

**No step has passed.** The full rate has not been run since run 6, and ten million has never run on the rebuilt code.
In hindsight run 6 came too soon: its changes were twenty minutes old, and one was wrong. The same hours would have paid for both smaller steps.

| step | outcome |
|---|---|
| 3 million, four regions | All of it was carried, on 447 cores. The best p99 was 278 ms |
| 10 million | Not run |
| 23 million, two regions | 20.4 to 20.5 million were acknowledged over 210 s, and 22 to 23 million for over two minutes of run 6. Latency and staleness were ten to several hundred times over their limits |

What limits it is not the sum of the cores: the origin was a third idle in both runs. It is that a trainer's call needs all 384 groups, and that among 128 such machines some group always has a leader or two followers that are losing half their time.

1. **Move a seat off a machine that stays slow.** Today only the lead moves. A group with two slow members is slow whoever leads it.
2. **Let origin nodes borrow each other's unused share of a link,** in place of [rounding more coarsely](slack-among-many-senders.md).
3. **Make the first seconds cheap.** New log files sync ten times as slowly, and rows are exact until `auto` has chosen.
4. Play the first step, and then the second. If machines with cores of their own can be had, play the third on those: it would tell Freshet's faults from its neighbours'.

## Notes for whoever plays it again

- The start was written 45 s ahead, and reached 83 machines within a few seconds. Faults were timed on the machines' own clocks, from the start file, and came within 2 s of their time.
- A model of 8 GB was loaded in 90 to 130 s. The last checks took about 50 s.
- The slices' results are the largest records, at about 1 MB each when compressed.
- Origin nodes with disks of 8 GB warned that they could not keep all of their history.
- Starting 323 machines took four and a half minutes, and loading 40 GB three more, most of it waiting for the slowest trainer machine. The run itself is a quarter of what is paid for.
