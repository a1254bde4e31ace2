# Where the time goes

This is the first run at the full rate: [`twenty-three-million.yaml`](../lab/machine/twenty-three-million.yaml) on `683bab07`, in which 1,024 trainers offer 23.2 million rows a second for 210 s.
**It is not the full size.** The most that could be had was 2,048 cores, so the model is 40 GB and not 3 TB, and there are two regions with 147 nodes, and not four with 2,000 hosts.
The machines were virtual, with AMD EPYC cores without AVX-512. Their network is a tunnel that takes their own cores. It is one run, and [it failed](the-full-rate.md): 19.4 million rows a second, though with no violation.

**The machines had cores to spare, and the time went in the tail.** The origin was 31% idle, and acknowledged 23 million rows a second whenever no group was stuck.
But a batch needs all 384 groups, and some had a leader or two followers that were losing much of their time to their hosts. So a typical row took 363 ms, and a typical batch 18 s.

## The table

The first two rows were added by hand. The rest is what `freshet-lab table` printed. An origin node and a relay lost power from 120 to 140 s.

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

## The limit

The job is paced, so it cannot end in under 210 s. The limit is the time in which these machines could carry the same 4.87 billion rows with every core busy, and each step at its floor.
The floors are from timing each step alone on such cores: sending and receiving under TLS, finding and overwriting the row, coding it, and writing logs and checkpoints.
What the machines spent outside Freshet is mostly the tunnel, and is taken as part of the hardware. The measured columns are for the minute before the fault, at 20.7 million rows a second.

| µs of a core for each row | floor | outside Freshet | Freshet, measured | cores | least time |
|---|---|---|---|---|---|
| origin, three copies | 3.7 to 6.4 | 8.4 | 20.7 | 1,024 | 58 to 70 s |
| relays and hosts, 6.1 copies | 3.6 to 4.5 | 5.3 | 12.3 | 639 | 68 to 75 s |

The regions' floor has two importers at 0.60 µs, 4.1 other copies at 0.46 with their sending, and four relays' logs at 0.12 to 0.36.
So the run took **3.1 to 3.4 times the limit,** and Freshet's own CPU was 3.0 to 4.5 times its floor. Even a run without fault would be at about three times, since the pace is the workload's: to come within twice, the same job must run on two thirds of these cores.
The links are no fixed limit, since `auto` rounds until the rows fit. They were 72% used. The trainers' machines are left out, since most of their work is the lab's.

A publish could take about 30 ms: half an epoch, a sync of 2 ms and applying in 4. The typical row took twelve times that.

## What a publish waited for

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

## Why the last were last

The origin acknowledged 23.1 million rows a second from 10 to 100 s, and 23.3 from 130 to 160. It fell twice, each time behind two or three groups.
The lab's trainers then stopped publishing to any node once 23 calls were open, which is how one group's lag became everybody's rate.

- **From 100 to 120 s, 15.8 million: a slower machine that kept its last group.** `origin-49` lost 65% of its time from 80 s on, and `origin-115` 60%. Each acknowledged 14,000 rows a second, of the 60,000 that a group is offered, and commits took 4 to 7 s.
  Both stepped down, and **both were elected again** within 2.5 s, though their followers were sound. They kept those groups until 121 and 111 s. Most likely the followers could not get the log from them in time.
- **From 160 to 200 s, 17.1 million: waiting for others.** The origin was 44% idle, and its mean commit was 47 ms. But `origin-53` was sound and led groups whose followers `origin-49` and `origin-57` lost over half their time, and commits there took up to 3 s.
  Those followers took 64 and 74 MB a second for all their nine groups alike, though most of those did not need them. `origin-49` also fetched one group's snapshot four times.
  Raft allowed two appends of 2 MB in flight, which is 45,000 rows a second at a round trip of 0.4 s. That fits the rate, but the round trip was not measured.
- **In the load: two slower trainer machines.** They lost half their time. Publishing took the last 105 s against 59 for 90%, and reading back 57 s against 20.

## What stands in the way

1. **Groups with a robbed leader or two robbed followers.** At this share of slow machines there are always some. Handing over the lead cannot mend the second kind: that takes a deeper pipe, a follower that serves first the groups that need it, or moving the seat.
2. **The cost of a row,** which at the origin is twice that of `crowd` on one machine. Only 69% of rows went in shared blocks. But in 20 s with 96% shared, at a lower rate, a row still cost 16.9 µs, so sharing alone will not close the gap.
3. **The tunnel** takes about 30% of all that an origin machine runs, and only fewer bytes can lower that.

## How it was measured

Each node and slice writes a [timeline](../lab/timeline) from its first moment: the kernel's counters, the node's metrics, and the time of a fixed piece of arithmetic. That is about 50 bytes a second for an origin node when compressed, and half that for others.

- **It is apart from the record of bytes,** which begins only at the start, and from a slice's result, which is written at the end. The load and a failed run are what one most wants to see.
- **It is text with differences,** so that a file which is cut short is valid, and any script can read it. The causes above came from such scripts and the logs, since the table names machines and not groups.
- **The origin times its own stages,** once for a message or an entry, as `freshet_publish_stage_seconds`. Its vitals had only means of the oldest wait. The timers' cost was not measured by itself.
- **A row's delivery has no stages.** Marks carry ages and not times, so only the frontier's age at each hop is known. It shows that the delay arose before the relays had the rows, and that hosts added none. It cannot tell the origin's backlog from the link or the relay's intake.
- **"Sending" is what is left** of a machine's running time without Freshet's user time. It includes the kernel's work for files.

We first took the commit's tail for applying, and the two falls for audits or checkpoints. The stages ruled out the first, and the stolen time of single machines explained the second.
