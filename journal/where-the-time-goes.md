# Where the time goes

There have been two runs at the full rate, of [`twenty-three-million.yaml`](../lab/machine/twenty-three-million.yaml), in which 1,024 trainers offer 23.2 million rows a second for 210 s. [Both failed](the-full-rate.md).
**It is not the full size.** The most that could be had was 2,048 cores, so the model is 40 GB and not 3 TB, and there are two regions with 147 nodes, and not four with 2,000 hosts.
The machines were virtual, and different ones each time. Their network is a tunnel that takes their own cores. An origin node and a relay lost power from 120 to 140 s.

**The machines had cores to spare, and the time went in the tail.** Both times the origin was a third idle, and acknowledged 22 to 23 million rows a second until its trainers ran out of room.
But a batch needs all 384 groups, and a few were always behind. So a typical row took a third of a second, and a typical batch 18 s in run 1 and **56 s in run 2**.

**Run 2 came after changes that were meant to shorten that tail, and its tail was worse.** Its machines lost twice as much time to their hosts, some of its disks stalled, and one of our changes was a regression.
Two runs cannot say how much each of these did. What was fixed after run 2 has not been run on many machines.

| | run 1, `683bab07` | run 2, `1ed9a8c0` | |
|---|---|---|---|
| Million rows a second that the origin acknowledged: in 210 s; in the minute before the fault | 20.5; 20.7 | 20.4; 22.7 | the same; better |
| The same in its worst 10 s | 11.8 | 8.5 | worse |
| Part of the offered rows that the lab counted as published, which takes their whole call | 84% | 80% | worse |
| A batch's publish: typical; slowest 1% | 18 s; 32 s | 56 s; 77 s | worse |
| A row's publish: typical; slowest 1% | 0.34 s; 11 s | 0.33 s; 121 s | the same; far worse |
| Mean staleness | 2.5 s | 5.5 s | worse |
| The writes' end, against the limit | 229 s, against 68 to 75 | 298 s, against 54 to 61 | worse |
| Groups shed; leaders that stepped down; snapshots | 447; 124; 127 | 207; 11; 70 | better |
| µs of the origin's CPU for a row; rows in shared blocks | 20.7; 69% | 16.4; 86% | quicker processors; better |

Run 2's lab let a trainer have 68 calls open, and run 1's 23. That bounds a batch's time, so it accounts for part of the longer batches, and for part of the better rate before the fault.
A row's slowest 1% includes the one trainer machine that fell 145 s behind.

## The machines of the two runs

| over the 210 s | run 1 | run 2 |
|---|---|---|
| Time stolen by the hosts: origin; relays; hosts; trainers | 7%; 6%; 5%; 5% | 15%; 13%; 13%; 15% |
| Origin machines that lost over 15%; 30%; 50% | 15; 5; 0 | 46; 11; 4 |
| The most that one lost: origin; relay; host; trainer | 40%; 40%; 22%; 21% | 70%; 66%; 61%; 71% |
| Groups with two members that lost over 15%; over 40%, as a mean of 5 s windows | 20; 0.9 | 109; 12.6 |
| The origin's probe, a fixed piece of arithmetic: least; median; most | 123; 225; 245 µs | 113; 151; 186 µs |
| Processors | AMD EPYC without AVX-512 | AMD EPYC with it |
| Origin disks | 8 GB, which filled | 32 GB, shared with the system |
| Origin machines whose log's writes averaged over 0.5 s in some 5 s | 0 | 17 |

So run 2's typical core was half as quick again, and its bad machines were far more and far worse. The tail is set by the bad ones.
This is a node's mean commit in each 5 s, for leaders that lost under 15% themselves. It goes by the less robbed follower of the node's worst group.

| that follower lost | run 1: windows; median; 90%; 99%, in ms | run 2 |
|---|---|---|
| under 10% | 2,969; 61; 849; 1,939 | 988; 39; 433; 2,100 |
| 10 to 20% | 629; 141; 1,344; 1,761 | 874; 63; 524; 1,512 |
| 20 to 30% | 171; 255; 1,507; 2,022 | 428; 84; 588; 2,001 |
| 30 to 40% | 36; 110; 1,004; 2,421 | 271; 156; 906; 2,645 |
| 40 to 50% | 17; 145; 2,026; 2,265 | 138; 189; 1,210; **13,293** |
| 50 to 60% | 14; 574; 1,225; 1,567 | 94; 495; 1,884; **no commit at all** |

Up to 30%, run 2 committed in a third to two thirds of the time, which its processors may explain as well as our changes. Beyond 40% it had stalls that run 1 never had, though run 1 had few such windows.

## Run 2

### Its table

The first two rows were added by hand. The rest is part of what `freshet-lab table` printed, with shorter reasons.

| what | machines | half, or typical | 90% | last, or slowest 1% | computing | sending | on disk | stolen | idle | queued for a core | the last ones, and why |
|---|---|---|---|---|---|---|---|---|---|---|---|
| **The writes of 210 s, until all were acknowledged** | 48 trainer, 384 cores | 226 s | 227 s | **298 s** | | | | | | | slice-21 (a slower machine: 71% stolen) |
| **The limit: the least time for those rows** | 275 nodes, 1,663 cores | | | **54 to 61 s** | | | | | | | [counted](#the-limit), and not measured |
| Start-up, until the groups have leaders | 128 origin, 1024 cores | 30.1 s | 31.8 s | 32.2 s | 8% | 9% | 0% | 14% | 51% | 4% | origin-66 (waiting for others). The lab was writing half of each machine's memory |
| Publishing the model | 48 trainer | 46.9 s | 49.7 s | 53.7 s | 8% | 12% | 0% | 16% | 64% | 4% | slice-41 (a slower machine: 39% stolen) |
| From then until the model is held | 96 relay, 486 cores | 1.1 s | 1.5 s | 13.0 s | 9% | 13% | 0% | 14% | 64% | 4% | europe-relay-20-2 (a slower machine: 55% stolen) |
| From then until it has been read back | 48 trainer | 22.8 s | 26.3 s | 80.1 s | 22% | 14% | 0% | 15% | 49% | 12% | slice-21 (a slower machine: 66% stolen) |
| **The minute before any fault:** 22.7 million rows a second | 48 trainer | | | | 31% | 20% | 0% | 15% | 35% | 17% | the busiest is slice-21 (72% stolen, 96% busy) |
| meanwhile | 128 origin | | | | 28% | 21% | 2% | 16% | 32% | 21% | the busiest is origin-98 (29% stolen, and seven groups) |
| meanwhile | 96 relay | | | | 31% | 21% | 2% | 12% | 33% | 24% | the busiest is europe-relay-15-1 (65% stolen) |
| meanwhile | 51 host, 153 cores | | | | 20% | 15% | 0% | 13% | 50% | 15% | the busiest is europe-host-0-4 (64% stolen) |
| A batch waits for its trainer | 48 trainer | 943 ms | 1.3 s | 22.0 s | | | | | | | slice-21, 54.5 s (a slower machine) |
| A batch's publish, to its last group's answer | 48 trainer | 55.8 s | 69.2 s | 77.0 s | | | | | | | all alike (waiting for others: the groups below) |
| · waits for a node's window | 128 origin | 0.09 ms | 0.12 ms | 837 ms | | | | | | | origin-85, 7.0 s (a slower machine: 45% stolen) |
| · waits for a turn on a core | 128 origin | 0.1 ms | 52 ms | 434 ms | | | | | | | origin-87, 2.6 s (a slower machine: 19% stolen) |
| · waits for the epoch's end | 128 origin | 21 ms | 58 ms | 855 ms | | | | | | | origin-87, 3.4 s |
| · is committed and applied | 128 origin | 53 ms | 1.4 s | 4.8 s | | | | | | | origin-89, off the scale (waiting for its followers) |
| · · is written and synced | 128 origin | 1.3 ms | 7.2 ms | 52 ms | | | | | | | origin-71, 1.8 s (a slower machine: 30% stolen) |
| · · waits to be applied | 128 origin | 3.5 ms | 33 ms | 410 ms | | | | | | | origin-71, 1.9 s |
| · · is applied | 128 origin | 3.1 ms | 14 ms | 166 ms | | | | | | | origin-95, off the scale (a slower machine: 75% stolen) |
| · waits for the node's other groups | 128 origin | 16 ms | 105 ms | 127 ms | | | | | | | origin-88, 211 ms (more work: 1.3 times as much) |
| A lookup, without the network | 51 host | 0.035 ms | 0.13 ms | 1.5 ms | | | | | | | europe-host-0-4, 41 ms (a slower machine) |
| Delivery: the age of a node's oldest frontier | 51 host | 18.7 s | 31.3 s | 68.5 s | | | | | | | europe-host-0-4, 94.4 s (a slower machine) |
| After the last step, until all is acknowledged | 48 trainer | 15.9 s | 16.5 s | 87.9 s | 11% | 10% | 0% | 13% | 66% | 5% | slice-21 (a slower machine, with 5.2 times as much left) |

The time until every node held the last row was **not measured,** since slice-21 never finished. The notes below run 1's table apply here too.
The long tail was 71 s, all of it that one machine of the lab. The run took **4.9 to 5.5 times the limit,** and 3.7 to 4.2 times without that machine.

In the minute before the fault, the means at the origin were 31 ms for the window, 22 for a turn, 48 for the epoch, **435 for the commit** and 41 for the message's other groups. The log and applying were 35 ms of the commit.

### Why the last were last

These are the millions of rows a second that the origin acknowledged, in each 10 s.

| from | 0 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 | 110 | 120 | 130 | 140 | 150 | 160 | 170 | 180 | 190 | 200 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| run 1 | 14 | 21 | 21 | 26 | 24 | 23 | 23 | 23 | 24 | 24 | 20 | 12 | 19 | 24 | 24 | 22 | 16 | 18 | 17 | 17 | 20 |
| run 2 | 16 | 23 | 22 | 23 | 22 | 22 | 22 | 24 | 23 | 22 | 22 | 23 | 23 | 23 | 19 | 11 | 9 | 18 | 20 | 22 | 21 |

Until 50 s the origin took 22 million, and calls ended for under 1 million. Usually one to four leaders of about a hundred took under half of what they were offered.

- **From 5 to 70 s, groups 267 and 339: waiting for others, and a regression.** Their leader `origin-89` was sound, but all of their followers lost 35 to 65% of their time. It acknowledged nothing from 28 to 40 s, for its third group either, and commits then took 17 s.
  All that while it sent about 30 MB a second. Appends had just been raised from 2 to 8 MB, and [copies of one append can then fill a slow connection](bugs/1160-probes-fill-the-connection.md). The simulation stalls for as long in that way. The nodes do not log what would prove it.
- **From 76 to 164 s, the seven groups of `origin-98`: a slower machine with more work.** It had taken four groups from sick neighbours, and then lost 25 to 50% of its own time. It took 120,000 to 290,000 rows a second, of 420,000.
  [It shed none, because too many of its peers were unwell](bugs/1161-slow-stand-in-keeps-its-groups.md). The trainers ran out of room at about 145 s, which is the fall to 9 million. The rate rose as soon as it had shed them.
- **From 30 s on, for 5 to 20 s at a time: disks.** A write to the log took up to 6 s on machines that lost no time, and 35 verdicts named a disk, against 6 in run 1. Groups left those nodes, which made more stand-ins.
- **Throughout, slice-21: a slower machine.** It had 2% of the rows, and fell 145 s behind. That is the lab's and not Freshet's.

We also suspected the client's new way of finding leaders, its new buffers, and a sick leader's holding of proposals. But the slow rows were those of single nodes, whose own commits were slow, and `origin-89` had no fit heir to hold them for.
Fetching one snapshot at a time did leave `origin-93` and `origin-95` out of some groups for minutes. With over 55% stolen they could not have kept up in them, so it stays.

## Run 1

Its rate was 19.4 million rows a second by the lab's count, with no violation.

### Its table

The first two rows were added by hand. The rest is what `freshet-lab table` printed.

| what | machines | half, or typical | 90% | last, or slowest 1% | computing | sending | on disk | stolen | idle | queued for a core | the last ones, and why |
|---|---|---|---|---|---|---|---|---|---|---|---|
| **The writes of 210 s, until every relay and host had the last** | 323, 2,047 cores | 222 s | 223 s | **229 s** | | | | | | | see below |
| **The limit: the least time for those rows** | 275 nodes, 1,663 cores | | | **68 to 75 s** | | | | | | | counted, and not measured |
| Start-up, until the groups have leaders | 128 origin, 1024 cores | 15.1 s | 16.2 s | 17.2 s | 19% | 18% | 0% | 14% | 49% | 11% | origin-81, 17.2 s (waiting for others, 40% busy); origin-78, 17.1 s (a slower machine: 64% stolen, 86% busy) |
| Start-up, until connected to all | 48 trainer, 384 cores | 32.1 s | 40.5 s | 43.6 s | 8% | 7% | 0% | 3% | 82% | 2% | slice-10, 43.6 s (a slower machine: 30% stolen, 42% busy); slice-25, 42.9 s (waiting for others, 13% busy) |
| meanwhile | 128 origin, 1024 cores |  |  |  | 14% | 16% | 1% | 13% | 56% | 8% | the busiest is origin-47 (a slower machine: 58% stolen, 83% busy) |
| meanwhile | 96 relay, 486 cores |  |  |  | 11% | 13% | 1% | 6% | 68% | 8% | the busiest is asia-relay-12-1 (a slower machine: 58% stolen, 80% busy) |
| meanwhile | 51 host, 153 cores |  |  |  | 9% | 7% | 0% | 4% | 80% | 4% | the busiest is europe-host-7-1 (a slower machine: 25% stolen, 43% busy) |
| Publishing the model | 48 trainer, 384 cores | 50.3 s | 58.6 s | 104.5 s | 11% | 10% | 0% | 7% | 72% | 4% | slice-10, 104.5 s (a slower machine: 51% stolen, 63% busy); slice-46, 91.1 s (a slower machine: 48% stolen, 61% busy) |
| meanwhile | 128 origin, 1024 cores |  |  |  | 15% | 20% | 3% | 11% | 52% | 8% | the busiest is origin-47 (a slower machine: 55% stolen, 87% busy) |
| meanwhile | 96 relay, 486 cores |  |  |  | 20% | 22% | 2% | 5% | 50% | 18% | the busiest is europe-relay-7-1 (a slower machine: 57% stolen, 89% busy) |
| meanwhile | 51 host, 153 cores |  |  |  | 17% | 13% | 0% | 3% | 66% | 7% | the busiest is europe-host-7-1 (a slower machine: 21% stolen, 56% busy) |
| From then until the model is held | 96 relay, 486 cores | 1.3 s | 1.7 s | 6.3 s | 3% | 8% | 0% | 8% | 80% | 2% | asia-relay-12-1, 6.3 s (a slower machine: 47% stolen, more work: 117.9 times as much, 89% busy); asia-relay-6-1, 1.8 s (a slower machine: its probe takes 1.5 times as long, 13% busy) |
| From then until the model is held | 51 host, 153 cores | 1.4 s | 1.7 s | 1.9 s | 0% | 3% | 0% | 2% | 94% | 0% | asia-host-3-1, 1.9 s (a slower machine: 12% stolen, 18% busy); europe-host-13-1, 1.8 s (waiting for others, 5% busy) |
| From then until it has been read back | 48 trainer, 384 cores | 20.0 s | 20.3 s | 57.0 s | 4% | 8% | 0% | 8% | 80% | 2% | slice-10, 57.0 s (a slower machine: 46% stolen, 78% busy); slice-46, 42.8 s (a slower machine: 52% stolen, 79% busy) |
| meanwhile | 128 origin, 1024 cores |  |  |  | 7% | 12% | 0% | 9% | 72% | 3% | the busiest is origin-107 (a slower machine: 48% stolen, 67% busy) |
| meanwhile | 96 relay, 486 cores |  |  |  | 6% | 8% | 0% | 9% | 76% | 2% | the busiest is asia-relay-12-1 (a slower machine: 49% stolen, more work: 139.3 times as much, 91% busy) |
| meanwhile | 51 host, 153 cores |  |  |  | 3% | 3% | 0% | 2% | 91% | 1% | the busiest is europe-host-6-1 (a slower machine: 19% stolen, more work: 1.9 times as much, 30% busy) |
| **The 60 s before any fault:** 20644825 rows a second acknowledged, 18424801 in calls that ended | 48 trainer, 384 cores |  |  |  | 47% | 19% | 0% | 5% | 29% | 18% | the busiest is slice-41 (a slower machine: 9% stolen, 91% busy) |
| meanwhile | 128 origin, 1024 cores |  |  |  | 34% | 25% | 2% | 7% | 31% | 23% | the busiest is origin-49 (a slower machine: 42% stolen, 85% busy) |
| meanwhile | 96 relay, 486 cores |  |  |  | 36% | 27% | 3% | 6% | 27% | 32% | the busiest is asia-relay-12-1 (a slower machine: 35% stolen, 91% busy) |
| meanwhile | 51 host, 153 cores |  |  |  | 20% | 18% | 0% | 6% | 54% | 13% | the busiest is europe-host-3-1 (a slower machine: 27% stolen, 71% busy) |
| A batch waits for its trainer | 48 trainer, 384 cores | 955 ms | 1.7 s | 8.1 s |  |  |  |  |  |  | slice-46, 13.8 s (a slower machine: 20% stolen, 82% busy); slice-41, 10.6 s (a slower machine: 9% stolen, 91% busy) |
| A batch's publish, to its last group's answer | 48 trainer, 384 cores | 18.1 s | 25.7 s | 32.2 s |  |  |  |  |  |  | slice-11, 36.0 s (a slower machine: 16% stolen, 84% busy); slice-24, 34.1 s (a slower machine: 11% stolen, 71% busy) |
| · waits for a node's window | 128 origin, 1024 cores | 0.09 ms | 0.12 ms | 353 ms |  |  |  |  |  |  | origin-115, 2.9 s (a slower machine: 42% stolen, 80% busy); origin-49, 2.0 s (a slower machine: 42% stolen, 85% busy) |
| · waits for a turn on a core | 128 origin, 1024 cores | 0.093 ms | 9.6 ms | 339 ms |  |  |  |  |  |  | origin-27, 1.3 s (waiting for others, 72% busy); origin-66, 786 ms (waiting for others, 75% busy) |
| · is checked | 128 origin, 1024 cores | 0.17 ms | 0.94 ms | 18 ms |  |  |  |  |  |  | origin-97, 51 ms (a slower machine: 20% stolen, 74% busy); origin-73, 47 ms (waiting for others, 83% busy) |
| · waits for the epoch's end | 128 origin, 1024 cores | 20 ms | 55 ms | 310 ms |  |  |  |  |  |  | origin-36, 1.5 s (waiting for others, 67% busy); origin-35, 1.2 s (waiting for others, 73% busy) |
| · is committed and applied | 128 origin, 1024 cores | 51 ms | 763 ms | 3.4 s |  |  |  |  |  |  | origin-115, off the scale (a slower machine: 42% stolen, 80% busy); origin-119, off the scale (waiting for others, 71% busy) |
| · · waits for the log | 128 origin, 1024 cores | 0.095 ms | 0.27 ms | 2.5 ms |  |  |  |  |  |  | origin-85, 15 ms (a slower machine: 31% stolen, 83% busy); origin-93, 14 ms (more work: 1.5 times as much, 77% busy) |
| · · is written and synced | 128 origin, 1024 cores | 2.1 ms | 9.9 ms | 43 ms |  |  |  |  |  |  | origin-17, 270 ms (a slower machine: 36% stolen, 79% busy); origin-85, 248 ms (a slower machine: 31% stolen, 83% busy) |
| · · waits to be applied | 128 origin, 1024 cores | 3.8 ms | 43 ms | 253 ms |  |  |  |  |  |  | origin-121, 1.0 s (waiting for others, 60% busy); origin-35, 987 ms (waiting for others, 73% busy) |
| · · is applied | 128 origin, 1024 cores | 3.5 ms | 21 ms | 98 ms |  |  |  |  |  |  | origin-85, off the scale (a slower machine: 31% stolen, 83% busy); origin-34, 397 ms (a slower machine: 43% stolen, 73% busy) |
| · waits for the node's other groups | 128 origin, 1024 cores | 16 ms | 101 ms | 127 ms |  |  |  |  |  |  | origin-69, 202 ms (more work: 1.4 times as much, 78% busy); origin-89, 200 ms (more work: 1.3 times as much, 78% busy) |
| A lookup, without the network | 51 host, 153 cores | 0.037 ms | 0.14 ms | 1 ms |  |  |  |  |  |  | europe-host-16-1, 6.9 ms (a slower machine: 15% stolen, 54% busy); europe-host-3-1, 5.1 ms (a slower machine: 27% stolen, 71% busy) |
| Delivery: the age of a node's oldest frontier | 128 origin, 1024 cores | 456 ms | 8.9 s | off the scale |  |  |  |  |  |  | origin-10, off the scale (a slower machine: 46% stolen, 83% busy); origin-107, off the scale (a slower machine: 27% stolen, 81% busy) |
| Delivery: the age of a node's oldest frontier | 96 relay, 486 cores | 26.0 s | 46.0 s | 74.5 s |  |  |  |  |  |  | asia-relay-3-1, 91.0 s (a slower machine: 25% stolen, 83% busy); europe-relay-16-1, 87.2 s (waiting for others, 66% busy) |
| Delivery: the age of a node's oldest frontier | 51 host, 153 cores | 25.0 s | 41.6 s | 71.2 s |  |  |  |  |  |  | europe-host-16-1, 97.5 s (a slower machine: 15% stolen, 54% busy); europe-host-7-1, 71.2 s (waiting for others, 47% busy) |
| After the fault, until publishes are as quick | 48 trainer, 384 cores | 0 ms | 0 ms | 10.9 s |  |  |  |  |  |  | slice-12, 10.9 s (waiting for others, 67% busy) |
| After the fault, until as fresh | 128 origin, 1024 cores | 0 ms | 20.6 s | 129.2 s | 36% | 26% | 2% | 8% | 28% | 26% | origin-49, 129.2 s (a slower machine: 61% stolen, 82% busy); origin-57, 103.8 s (a slower machine: 53% stolen, 83% busy) |
| After the fault, until as fresh | 96 relay, 486 cores | 0 ms | 0 ms | 69.3 s |  |  |  |  |  |  | asia-relay-0-1, 69.3 s (a fault: it was started again); asia-relay-13-1, 55.5 s (waiting for others, 59% busy) |
| After the fault, until as fresh | 51 host, 153 cores | 0 ms | 0 ms | 0 ms |  |  |  |  |  |  |  |
| After the last step, until all is acknowledged | 48 trainer, 384 cores | 10.2 s | 10.5 s | 10.7 s | 17% | 11% | 0% | 2% | 69% | 5% | slice-5, 10.7 s (waiting for others, 26% busy); slice-4, 10.6 s (waiting for others, 31% busy) |
| meanwhile | 128 origin, 1024 cores |  |  |  | 14% | 14% | 1% | 6% | 64% | 6% | the busiest is origin-121 (a slower machine: 62% stolen, more work: 1.4 times as much, 87% busy) |
| meanwhile | 96 relay, 486 cores |  |  |  | 20% | 17% | 1% | 5% | 55% | 12% | the busiest is asia-relay-17-1 (a slower machine: 19% stolen, more work: 2.4 times as much, 87% busy) |
| meanwhile | 51 host, 153 cores |  |  |  | 13% | 10% | 0% | 3% | 72% | 5% | the busiest is europe-host-0-2 (a slower machine: 47% stolen, 69% busy) |
| From then until all is held | 96 relay, 486 cores | 1.2 s | 1.8 s | 8.0 s | 10% | 13% | 0% | 5% | 70% | 4% | europe-relay-23-2, 8.0 s (a slower machine: 26% stolen, 79% busy); europe-relay-16-2, 4.7 s (a slower machine: 48% stolen, more work: 1.3 times as much, 83% busy) |
| From then until all is held | 51 host, 153 cores | 1.2 s | 1.8 s | 3.1 s | 10% | 10% | 0% | 4% | 74% | 4% | asia-host-17-1, 3.1 s (waiting for others, 36% busy); asia-host-11-1, 2.9 s (more work: 1.4 times as much, 34% busy) |
| From then until all has been read back | 48 trainer, 384 cores | 19.8 s | 23.1 s | 25.2 s | 48% | 21% | 0% | 3% | 27% | 20% | slice-26, 25.2 s (a slower machine: 15% stolen, more work: 10.4 times as much, 75% busy); slice-14, 24.6 s (a slower machine: 9% stolen, 78% busy) |
| meanwhile | 128 origin, 1024 cores |  |  |  | 7% | 12% | 0% | 5% | 75% | 2% | the busiest is origin-49 (a slower machine: 60% stolen, more work: 2.4 times as much, 82% busy) |
| meanwhile | 96 relay, 486 cores |  |  |  | 8% | 12% | 0% | 5% | 73% | 2% | the busiest is europe-relay-16-2 (a slower machine: 54% stolen, 78% busy) |
| meanwhile | 51 host, 153 cores |  |  |  | 8% | 9% | 0% | 3% | 77% | 3% | the busiest is asia-host-17-1 (a slower machine: 15% stolen, 45% busy) |

Phases count from their beginning, to about a second. Shares are of the cores' time, until 90% of the phase's machines had finished.
Computing is the user time of Freshet or the slices, and sending is the kernel and all other processes. The lab's recording on the nodes took 0.8%.
Queued is the time that threads waited for a core, as a share of the same.

Three things in it would mislead.

- **The rows after the fault say little.** A machine has recovered when it is within twice its own median of the minute before, and that minute was already bad. Only the relay that lost power has a clear figure: it had caught up 47 s after its restart.
- **A frontier's age is that of a node's worst partition,** so it bounds staleness and is far above its mean. That mean was 3.7 s in the worse region.
- **A batch's wait for its trainer is the lab's own.** A judged row waits for its last publish, and dates the whole call.

### What a publish waited for

The means at the origin, in the minute before the fault, were 11 ms for the window, 13 for a turn, 1 for the checks, 31 for the epoch, **265 for the commit** and 38 for the message's other groups.
Of the commit, the log took 5 ms and applying 29 with its wait. The other 230 ms are the wait for a follower, which is found by subtraction. Syncing was no cause in that minute, though disks did fill, and refused publishes around 75 s.

Twenty of the 128 origin machines lost over 15% of their time in that minute. So 26 of the 384 groups had two or three such members. This is a node's mean commit in each 5 s from 10 to 200 s, by its worst group:

| who lost over 15% | windows | median, ms | 90%, ms |
|---|---|---|---|
| no member | 867 | 48 | 664 |
| one follower | 2,487 | 73 | 974 |
| both followers | 484 | 279 | 1,325 |
| the leader alone | 100 | 258 | 2,891 |
| the leader and a follower, or both | 153; 39 | 513; 784 | 2,367; 2,692 |

Stolen time does not explain all: one window in ten was slow with no robbed member. Processors differed too, with probes from 123 to 246 µs, and a median of 225.

### Why the last were last

The origin acknowledged 23.1 million rows a second from 10 to 100 s, and 23.3 from 130 to 160. It fell twice, each time behind two or three groups.
The lab's trainers then stopped publishing to any node once 23 calls were open, which is how one group's lag became everybody's rate.

- **From 100 to 120 s, 15.8 million: a slower machine that kept its last group.** `origin-49` lost 65% of its time from 80 s on, and `origin-115` 60%. Each acknowledged 14,000 rows a second, of the 60,000 that a group is offered, and commits took 4 to 7 s.
  Both stepped down, and **both were elected again** within 2.5 s, though their followers were sound. They kept those groups until 121 and 111 s. Most likely the followers could not get the log from them in time.
- **From 160 to 200 s, 17.1 million: waiting for others.** The origin was 44% idle, and its mean commit was 47 ms. But `origin-53` was sound and led groups whose followers `origin-49` and `origin-57` lost over half their time, and commits there took up to 3 s.
  Those followers took 64 and 74 MB a second for all their nine groups alike, though most of those did not need them. `origin-49` also fetched one group's snapshot four times.
  Raft allowed two appends of 2 MB in flight, which is 45,000 rows a second at a round trip of 0.4 s. That fits the rate, but the round trip was not measured.
- **In the load: two slower trainer machines.** They lost half their time. Publishing took the last 105 s against 59 for 90%, and reading back 57 s against 20.

## The limit

The job is paced, so it cannot end in under 210 s. The limit is the time in which these machines could carry the same 4.87 billion rows with every core busy, and each step at its floor.
The floors are from timing each step alone on such cores: sending and receiving under TLS, finding and overwriting the row, coding it, and writing logs and checkpoints.
What the machines spent outside Freshet is mostly the tunnel, and is taken as part of the hardware. The measured columns are for the minute before the fault. The floors were not timed again on run 2's quicker cores, so its true limit is lower.

| µs of a core for each row | floor | outside Freshet | Freshet, measured | cores | least time |
|---|---|---|---|---|---|
| run 1: origin, three copies | 3.7 to 6.4 | 8.4 | 20.7 | 1,024 | 58 to 70 s |
| run 1: relays and hosts, 6.1 copies | 3.6 to 4.5 | 5.3 | 12.3 | 639 | 68 to 75 s |
| run 2: origin | 3.7 to 6.4 | 5.9 | 16.4 | 1,024 | 46 to 59 s |
| run 2: relays and hosts | 3.6 to 4.5 | 3.5 | 10.0 | 639 | 54 to 61 s |

The regions' floor has two importers at 0.60 µs, 4.1 other copies at 0.46 with their sending, and four relays' logs at 0.12 to 0.36.
So run 1 took **3.1 to 3.4 times the limit,** and Freshet's own CPU was 3.0 to 4.5 times its floor. Even a run without fault would be at about three times, since the pace is the workload's: to come within twice, the same job must run on two thirds of these cores.
The links are no fixed limit, since `auto` rounds until the rows fit. They were 72% used in run 1, and 53% in run 2. The trainers' machines are left out, since most of their work is the lab's.

The trainers were held back, and sent only 4.35 and 4.41 billion of the rows. The limit for those alone is a tenth less.

A publish could take about 30 ms: half an epoch, a sync of 2 ms and applying in 4. The typical row took twelve times that.

## What stands in the way

1. **A batch waits for the slowest of 384 groups, and a group needs two machines that keep up.** In run 2, 13 groups at any time had two members that lost over 40%, and such a group commits in 0.15 to 0.6 s at the median, in either run.
   A follower that lost 60% took in 65 MB a second of the 110 that its nine groups need, and gave no more to the groups that needed it for a quorum. No choice of leader mends that. It takes a follower that serves those groups first, or moving the seat, and neither is built.
2. **Shedding has run out of machines.** About 50 of the 128 nodes were sick or shedding in both runs. In run 2, 22 to 28 led nothing and up to 12 led six groups or more. With seven, `origin-98` was 93% busy while it lost only 12%.
   Sound nodes also stay out for long: `origin-94` lost 4 to 13% of its time for 90 s, and took no group back, though it led three to five meanwhile.
3. **A stuck group holds up its leader's other groups,** most likely through each trainer's one queue for that node. Group 324 had two members that lost under 20%, and took nothing for 12 s beside groups 267 and 339.
4. **A group that has fallen behind gains slowly.** `origin-89` took 1.4 to 1.9 times its offered rate once its followers could, so a minute's lag takes over a minute to clear. Meanwhile another group falls behind, and batches never get short again.
5. **Disks that stall for seconds,** on 17 origin machines in run 2. The records do not say whether the machine's checkpoints or other tenants did that.
6. **The cost of a row,** which is 2.6 to 4.4 times its floor at the origin. In 20 s of run 1 with 96% of the rows in shared blocks it was still 16.9 µs, so sharing alone will not close the gap.
7. **The tunnel** takes 26 to 30% of all that an origin machine runs, and only fewer bytes can lower that.

The first four are matters of coordination, and more cores of this kind would not remove them. No run has had machines that lose no time, so we do not know what the tail is there.

## How it was measured

Each node and slice writes a [timeline](../lab/timeline) from its first moment: the kernel's counters, the node's metrics, and the time of a fixed piece of arithmetic. That is about 50 bytes a second for an origin node when compressed, and half that for others.

- **It is apart from the record of bytes,** which begins only at the start, and from a slice's result, which is written at the end. The load and a failed run are what one most wants to see.
- **It is text with differences,** so that a file which is cut short is valid, and any script can read it. The causes above came from such scripts and the logs, since the table names machines and not groups.
- **The origin times its own stages,** once for a message or an entry, as `freshet_publish_stage_seconds`. Its vitals had only means of the oldest wait. The timers' cost was not measured by itself.
- **A row's delivery has no stages.** Marks carry ages and not times, so only the frontier's age at each hop is known. It shows that the delay arose before the relays had the rows, and that hosts added none. It cannot tell the origin's backlog from the link or the relay's intake.
- **"Sending" is what is left** of a machine's running time without Freshet's user time. It includes the kernel's work for files.

We first took the commit's tail for applying, and the two falls for audits or checkpoints. The stages ruled out the first, and the stolen time of single machines explained the second.
