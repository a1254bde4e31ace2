# A beat that goes by the load

**The problem.** Since the rebuild, the mean staleness of `direct --size 128MB --speed 20 --precision auto` had gone from 0.07 to 0.09 s (`b66370e3`) to 0.16 to 0.22 s. At speed 20 that is 5 ms of real time.

## The cause

The first guesses were the intake's intervals and the choice of grid. But a lone trainer waits for no interval, and the gap stayed with a fixed step.
So we put the two [beats](../internal/feeding/mux/rest.go) of `bbf1eae2` under variables, in a build that was thrown away, and ran

    freshet-lab run direct --size 32MB --speed 20 --regions 1 --folders memory --precision 2^-9 --warm-up 1m --measure 4m --seed N

in turns, at a high priority on a busy machine of 32 cores. No run had a violation.

| beat between sites; inside a region | mean staleness in s, seeds 1 and 2 | relay, µs a row | seconds stolen |
|---|---|---|---|
| `b66370e3`: none; 4 ms | 0.031, 0.028 | 42, 34 | 13, 2 |
| `bbf1eae2`: 20 ms; 40 ms | **0.104, 0.079** | 38, 30 | 26, 2 |
| none; 4 ms | 0.034, 0.028 | 46, 37 | 23, 3 |
| 20 ms; 4 ms | 0.037, 0.029 | 44, 36 | 16, 3 |

**It is the beat inside a region.** `49692ad1` made it 10 ms, and `edea0744` 40. A trainer's step reaches a relay as several blocks within a few milliseconds. The first left at once, and the others waited out the beat.
The beat between sites costs almost nothing here.

## At speed 1

`direct --size 1GB --speed 1 --precision auto --warm-up 130s --measure 35s --judge-one-in 4` ran on 16 cores of a separate machine, three times each in turns, with the run at speed 20 on the other 16.
That machine lost 19 to 60% of its time, and only one run of each ended within our limit of 280 s: 0.115 s for `b66370e3`, and 0.034 s for `bbf1eae2`. The others that got past two minutes printed 0.0 s from then on.
So the newer code is not visibly worse at speed 1, where a step's rows take most of a second to cross the link. That is weak evidence.

The runs at speed 20 there say nothing of a few milliseconds, but they may say something of theft:

| round | `b66370e3`: mean, s; time stolen | `bbf1eae2` |
|---|---|---|
| 1 | refused, and was cut off; 60% | 151, and did not pass; 45% |
| 2 | 2.0; 27% | 10.2, and did not pass; 30% |
| 3 | 0.95; 19% | 2.4; 24% |

The newer code lost more time in rounds 2 and 3, but it also sent fewer rows in shared blocks (49 and 74%, against 87 and 98%). We did not trace that.

## Options

The beat is worth keeping: at the full rate it saves a relay [about a tenth of its CPU](what-a-relay-spends.md). Only the last of these was built.

- **Scale it by the staleness target.** That would only please runs at a high speed, and would take the beat from `crowd`, which needs it.
- **End the rest when the burst has ended.** At the full rate blocks come about 3 ms apart, so a relay would write many times as often.
- **Lengthen it while the connection stays busy.** A connection that has reached 40 ms never finds itself idle between steps that are 50 ms apart, so it would stay there.
- **Go by the relay's idle cores.** Hosts pay for each write too, and the relay does not know their cores.
- **Go by the connection's rate.** The beat is 4 ms up to 0.4 MB a second, and grows to 40 ms at 4 MB, which is about a twentieth of a shard's full rate. A busy shard behaves as before, and a quiet one spends CPU that it has to spare.

The same command, with seeds 3, 4 and 5:

| | mean staleness, s | relay, µs a row | host | seconds stolen |
|---|---|---|---|---|
| `b66370e3` | 0.027, 0.027, 0.029 | 37, 38, 42 | 15, 15, 17 | 3, 4, 6 |
| `bbf1eae2` | 0.073, 0.078, 0.080 | 33, 34, 35 | 12, 12, 12 | 2, 4, 4 |
| by the rate | **0.028, 0.028, 0.030** | 38, 37, 39 | 12, 13, 13 | 3, 4, 4 |

**The price** is a tenth more CPU on a relay and a host at 5,000 rows a second, which is a hundredth of a core.

## The headline run

`direct --size 128MB --speed 20 --warm-up 25m --measure 20m`, which is three quarters of the usual length, ran in turns on a separate machine of 32 cores. Exact rows and `auto` ran at once, on 16 cores each. All twelve passed.

| seed | commit | `auto`: mean, s | error ×1e-6 | µs a row: origin; relay; host | exact: mean, s | seconds stolen |
|---|---|---|---|---|---|---|
| 20201 | `b66370e3` | 0.095 | 3.6 | 53; 13.2; 6.1 | 26.8 | 78 |
| | `41d1d005` | **0.084** | 3.7 | 48; 12.6; 4.6 | 26.9 | 15 |
| 20202 | `b66370e3` | 0.095 | 4.2 | 53; 13.4; 6.2 | 27.2 | 18 |
| | `41d1d005` | **0.096** | 4.4 | 44; 11.8; 4.4 | 27.4 | 4 |
| 20203 | `b66370e3` | 0.077 | 4.3 | 48; 12.0; 5.5 | 26.4 | 3 |
| | `41d1d005` | **0.074** | 4.4 | 47; 12.8; 4.7 | 26.7 | 3 |

So the number is back under 0.10 s. With exact rows it is 0.2 to 1.2% above the older commit's in each pair. The aim of 0.05 s is missed.
The small run above has 0.028 s on a link that is 77% full, and this one's is 93 to 96% full. So most of what is left is probably the wait for the link, which `auto` trades against rounding.
