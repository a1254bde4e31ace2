# Overload and the price of a row

**The problem.** `crowd --trainers 1024 --speed 170` offers 1,256,000 rows a second. [The window and the throttle](an-origin-that-does-not-collapse.md) ended its collapse,
but a row still cost half as much again under overload, and the lab counted a quarter fewer rows than the nodes did. The aim was 1.1 million, and that `crowd` pass on memory that was never written. **Both are missed.**

## The loops

They were found with `perf`, and with a build in which each origin node printed a line a second: its rate, window, stages, and why feeds had stopped sharing. That build is not kept.

| loop | evidence | remedy |
|---|---|---|
| **`auto` fitted its grid to the rate that got through.** So the link was nearly full at any rate, and each rise sent the feeds to their backlogs | It stayed on 2^-12 to 2^-12.6, where 2^-11.3 fits what is offered. A fixed 2^-11 passed a case in which `auto` took 66% once, and all of it another time | While trainers are held back it [plans for a third more](../internal/publishing/precision/held_back.go), unless all rows are exact |
| **Half a second's work stood in line for the cores with the senders** | Commits took up to 0.45 s. The throttle then cut one node at a time, to a half or less | A window of a tenth of a second, once the feeds are behind |
| **Windows that go by rates alone keep whatever ratio they began with** | One of three equal nodes stayed at 52,000 to 63,000 rows a second, and another reached 115,000 | Each short window has 4 MB on top |
| **Messages split, and never joined again.** A lane sent its next part as soon as it had its answer | At full size a message fell from 420 rows to between 110 and 190 in a minute | The client flushes once for a message of answers, and an overloaded node answers a stream's messages together |
| **The window served streams by messages,** so a trainer went at the pace of its most broken stream | The lab counted three quarters of the nodes' rows | [Deficit round robin](../internal/node/intake/credit.go) |
| **Each question of an audit ended the sharing** of a sender that had changes to send, and so of its followers | 200 times in each audit of 36 partitions. The rate fell by 30% for 8 s of every 21, though the audit is about 4% of the CPU | A question waits for a turn that has sent them all, for up to a target |

**Wrong guesses.** We expected `auto` to be exact, as it had been in smaller profiles. In `crowd` it leaves exact rows within two seconds. And the throttle looked like the cause of the uneven nodes, but without it only 9% of the rows were shared, and they waited 17 s.

| tried on six cores, once each | outcome |
|---|---|
| Stay on shared blocks though the link is behind | 99% shared against 98%, once the window was short. Not kept, since it would delay hot rows on a link that is really full |
| Always plan for 70% of the link | No help alone: the rate was 55% of the offer, so the grid was still too fine |
| A fixed window of four parts in each lane | The lab's count then equalled the slowest node's. Not kept, since slow groups need a window that adapts |
| Have trainers say how far behind they are | Not built. It would give the true offer, and needs a change to the API |

## On six cores

`crowd --size 448MB --trainers 224 --speed 170 --real-read-rate 2000 --measure '20s real'`, without `warm_memory`, offers 281,000 rows a second in parts of the full size.
Other work shared the machine, whose speed drifted by half. The pairs ran in turns, and **every run failed** its p99 of 1 s. A rate above the offer is a queue that drained.

| seed | rows a second: `bbf1eae2`; `ce7710a2` | origin, µs a row | shared | publish p99, s | worst delivery, s | stolen, s |
|---|---|---|---|---|---|---|
| 93031 | 266,000; 333,000 | 11.5; 8.8 | 74%; 94% | 2.2; 2.8 | 2.9; 0.2 | 0.8; 0.6 |
| 93032 | 214,000; 282,000 | 13.8; 10.4 | 83%; 95% | 14.5; 1.02 | 1.2; 1.1 | 0.1; 0.1 |
| 93033 | 177,000; 274,000 | 15.9; 10.1 | 78%; 93% | 21.6; 2.7 | 0.8; 0.6 | 3.0; 0.2 |

A row costs about 10 µs there when nobody is held back. The first three remedies alone (`72e3df7f`) gave, in a worse hour, 173,000, 180,000 and 185,000 against 175,000, 158,000 and 174,000, with worst deliveries of 1.1, 0.8 and 0.2 s against 15.6, 8.1 and 3.7.
So those bought mostly freshness, and the other three the rate. The six were not timed one by one.

**Other scenarios,** on the same six cores. `origin-overload` passed on `72e3df7f`. On `ce7710a2` it served 1.30 of its rate, drained in 59 s and delivered within 0.44 s, but **failed** for want of a recovery.
By mistake another run had been started on its cores for its last minutes, and it has not been played again. `slow-origin` needs more than six cores. On `ce7710a2` it failed once with a p99 of 1.2 s, and passed once with 61 ms.
The one run of `bbf1eae2` failed with 2.7 s, but it was the one that shared those cores.

## On 32 cores

These are all the runs, on two fresh virtual machines of AMD EPYC cores, with the build that prints. The hosts had other tenants, and no run had a violation. **All failed.** `bbf1eae2` was not run beside them.
Only the second had `warm_memory`. Those with 1,024 trainers measured 30 or 36 s.

| code | trainers; precision | rows a second | origin, µs a row | shared | publish p99, s | worst delivery, s | `total_error` ×1e-3 | cores busy | stolen, s |
|---|---|---|---|---|---|---|---|---|---|
| `72e3df7f`, on new memory | 432; `auto` | 731,000 of 765,000 | 17.7 | 94% | 27 | 1.4 | 0.7 | 82% | 175 |
| `72e3df7f` | 1,024; `auto` | 494,000 | 22.2 | 93% | 45 | 1.5 | 6.4 | 85% | 296 |
| the same, with cores called full at a slowdown of 1.3 | 1,024; `auto` | 673,000 | 20.8 | 94% | 32 | 1.2 | 4.5 | 85% | 40 |
| `72e3df7f` | 1,024; 2^-11 | 838,000 | 17.3 | 96% | 24 | 0.5 | 2.3 | 89% | 22 |
| `ce7710a2` with a short window of 0.2 s, on new memory | 432; `auto` | 630,000 of 765,000 | 19.9 | 83% | 24 | 4.5 | 2.9 | 79% | 360 |
| `ce7710a2` | 1,024; `auto` | 778,000 | 14.3 | 97% | 29 | 2.3 | 4.6 | 84% | 276 |
| `ce7710a2` with a short window of 0.2 s | 1,024; `auto` | 959,000 | 14.5 | 90% | 22 | 3.2 | 3.5 | 83% | 98 |

The last two differ threefold in stolen time, and the lab itself stalled for 5 s in the first. So they do not choose between 0.1 and 0.2 s, and the code keeps the one that was tested on six cores.

**A fixed step against `auto`.** In the third and fourth lines, 2^-11 carried 24% more rows, at 17% less CPU for each. Its rounding error is about twice that of the grids that `auto` took in that run, but under overload waiting is nearly all the error, so the total halved.
A fixed step also rounds the first load, so no row pays to move onto the grid. The default stays: a fixed step rounds on an idle link too, and `auto` must not. The pair was not played again after the last three remedies.

### Where the time goes

This is 12 s of the last run, from 12 s after its start, sampled on all cores. The folders are in memory, so the disk's time is copying.

| | share of the 32 cores | of which |
|---|---|---|
| the origin | 39% | applying 26%, coding and sending to relays 26%, trainers' messages 17%, Raft's messages 9%, the log and the history 7%, the collector 4%. Recording in backlogs is 3% |
| six relays | 21% | decoding 41%, their disks 13%, scans for audits and checkpoints 12% |
| the lab and its clients | 17% | rounding and splitting 20%, training 15%, page faults 9% |
| idle | 23% | |

After the start a commit took 35 to 130 ms, of which 12 to 35 were waiting for a core or for the group's earlier work. The rest of a batch's 11 s was spent in its trainer's queue.

## What stands in the way

- **The machine.** With all cores busy a row takes at best 12.5 µs on the origin, against 9.6 at half the load, and about 7 on the relays and 5 in the lab. So 1,256,000 rows need 31 of the 32 cores, and 1.1 million need 27.
- **A sixth of the cores stays idle,** probably because of the throttle. In the first 20 s one node fell to 69,000 rows a second while another took 460,000. A sender codes its own blocks, so it is late whenever it waits for a core. Coding them elsewhere is untried.
- **New memory.** In the first seconds there, copying into new pages of the folders was 15% of the origin and of the relays, and clearing pages 5% more of the origin. The kernel had half of the origin's time, and a commit took about a second.
  The origin no longer collapses, but it is behind for a minute. Writing the log's and the history's files ahead is untried.

## What it costs

- An origin that rounds, and holds its trainers back for three decisions, takes a step two to three times as coarse until they have caught up.
- An overloaded node may hold an answer for 0.5 s, where it was 0.1.
- An audit of a sender that is always behind may take one target longer.

## Tests that changed

- `TestAnAuditBesideSharedBlocksRepairsNothing` now begins with an audit that no longer gives way, and asserts what it did. `TestAnAuditWaitsForTheSharedBlocksAndDoesNotEndThem` has the other case.
- `Settings.HeldBack` is now a share of the nodes. `TestAnOriginThatHoldsBackItsTrainersGetsNoFinerGrid` gives it a hundredth, and the two tests in `origin/overload_test.go` expect a half in place of true.
