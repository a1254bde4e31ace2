# What losing a neighbour costs the others

**Problem.** In a mesh a quarter of a region's partitions come through each neighbour. When one was cut off, they stood still
for 4 s until its connections timed out, and 1.5 s more before a stand-in took them. `storm` and `cold-region` allow the others'
mean to rise by a tenth, and it rose by up to 1,610%.

**Measured** at 256 MB and speed 10, in model seconds, with a cut of 20 minutes. One run each.

| | stall, real s | usual mean | rise | with 80 ms: usual | rise |
|---|---|---|---|---|---|
| wait for the timeout | 5.5 | 0.023 | 0.311 | 0.18 | 0.464 |
| **pass over a neighbour silent for 1.2 s** | 1.4 | 0.036 | 0.038 | 0.16 | 0.087 |
| ping five times as often, and pass over at 0.25 s | 0.3 | 0.012 | 0.028 | 0.16 | 0.056 |
| no fault at all | | 0.026 | 0.011 | 0.18 | 0.002 |
| no fault, three regions | | 0.020 | -0.005 | | |

The third row is the second with other constants. It gains little, and one lost packet on a long link would move partitions,
each move being a pass over all their rows. A region with a backlog still waits for the timeout: a stall is little of its
staleness, and a move costs it bases. A stand-in now waits 0.3 s after the silence, not 0.2: waiting that little after a
*closed* connection too made a relay's restart move partitions, which the simulation caught as bytes leaving the origin.

**What is left is not the stall.** With the third design the others' mean was 0.03 for the whole cut, against 0.011 before and
after it; with 80 ms, 0.20 against 0.16. They have three links in place of four, so each of the trainer's bursts queues for longer.
The recovery added no more than the cut had. So two more ideas were not built, since they shorten only the stall: a standby
session, and sending hot rows two ways, which would also spoil each sender's bases.

**The limit of a tenth is still missed in a mesh,** and may be out of any design's reach. The usual mean is 1 to 4 real milliseconds, and with no
fault the figure read +41% and -27%. For a while a limit in seconds replaced it (9c7646c). That was looser, so the tenth is back,
and both scenarios exit non-zero in a mesh. The limit in seconds stays beside it: 0.1 for `storm`, which the first row fails, and 0.15 for `cold-region`.

At d7dc0d1, with TLS, at 128 MB, they gave 0.050 and 0.094 s. `cold-region` has gained nothing: its connections close at once, so its stall was only ever the 1.5 s.

## What the best sender could do

A fluid model of the reference workload. Each second's publish changes 0.2% of the rows, which get 26% of the reads. At 108 bytes a row it takes 0.50 s on four links and 0.66 on three.
A row that arrives d after it was handed over adds (its read rate) × d²/2 to the mean, so the best order is by true read rate, across all partitions. With a fixed delay for the commit and the hops:

| delay, model s | mean on four links | on three | rise |
|---|---|---|---|
| 0 | 0.0005 | 0.0009 | 78% |
| 0.1 | 0.0028 | 0.0035 | 26% |
| 0.2 | 0.0077 | 0.0087 | 14% |
| 0.3 | 0.0151 | 0.0165 | 9% |
| 0.4 | 0.0252 | 0.0269 | 7% |

The stall comes on top. A quarter of the partitions standing still for 14 model seconds adds 0.005 over a `storm` and 0.016 over a `cold-region`; for 3 seconds, 0.0001 and 0.0004.

So a sender that is at its best on four links, and keeps to the budget's pace, cannot meet the tenth where the usual mean is under about 0.013, and the faster the machines, the more it misses by.
**Above that, this is no proof.** At 0.025 a perfect order with a stall under 0.4 real seconds would just pass. We have neither: partitions take turns, so a hot row may wait for the
whole burst, and so short a silence is one lost packet on a long link. Neither was built, for a gain of hundredths of a second on a figure whose noise is ±40%.
