# A lab that drives a million rows a second

**The problem.** At 59,000 rows a second the lab took about 40 µs for each, which is more than the origin. Its trainer was one goroutine,
and stopped near 180,000 rows a second. So it could not have measured a faster Freshet. The goal was 3 µs, and a million rows a second.

All figures are from virtual machines of 32 AMD EPYC cores that ran nothing else, and are single runs unless two are given.

## The floor

A row is 512 bytes of fp32 in 4 GB. It must be fetched (40 to 70 ns if the misses overlap), stepped (128 multiplications and additions, 60 ns in plain Go),
copied to a batch (30 ns), and hashed once rounded (22 ns). With the draw of the row and its step size, that is about 0.4 µs. Freshet's client adds 1 to 1.5 µs to round and send it.

## What each change gains

`go test ./lab/traffic -run - -bench Trainer` trains 2 GB, and publishes to a client that only rounds to fp16. Each line takes one change away from the whole.

| | CPU, µs a row | million rows a second |
|---|---|---|
| all changes, three runs | 1.36, 1.38, 1.45 | 1.73, 1.78, 1.64 |
| every row judged, in place of 1 in 64 | 5.25 | 0.31 |
| a Gaussian drawn for each weight, in place of a table | 2.44 | 1.10 |
| rows copied under the outbox's lock | 1.50 | 1.20 |
| a second's rows written by one goroutine | **1.13** | 1.30 |
| a new buffer for each batch | 1.63 | 1.43 |
| rows not fetched 16 at a time | 1.58 | 1.61 |
| a table of positions, though the slice is the whole model | 1.56 | 1.66 |
| small pages | 1.43 | 1.67 |
| tasks of 1,024 rows in place of 4,096 | 1.41 | 1.76 |

Writing in parallel costs CPU, and was kept for the rate. Huge pages gain nothing that the noise does not hide.
The outbox's maps of copied weights became queues of row numbers. That was not measured by itself.

The whole process, with Freshet's clients in it, in `direct --size 512MB --speed 15 --regions 1 --shards 1 --warm-up 1m --measure 11m`.
That is 59,000 rows a second. The three ran side by side.

| | µs a row | peak memory | mean staleness | total error |
|---|---|---|---|---|
| before | 37.7 | 2.36 GB | 13.21 s | 49.9e-6 |
| after, every row judged | 32.8 | 2.34 GB | 12.99 | 50.2e-6 |
| after, 1 in 64 | 16.7 | 1.83 GB | 14.61 | 58.4e-6 |

So the workload is the same as before, by its effect on Freshet too.

## What is left is Freshet's client

The guess was that a sample would bring the whole process to 3 µs. It was wrong: it left out the lookups. In `cost --size 256MB --speed 80`, at 158,000 rows a second,
the process took 16.4 µs a row, and 6.4 with a hundredth of the lookups. So 4,000 lookups a second take 1.6 cores, or 400 µs each, whatever the rate of rows.
In its profile the lab's own code is about a sixth. The rest is Freshet's client, gRPC, TLS, and waking threads on a virtual machine.

- Limiting the lab to six threads gave 15.8 µs for 16.4. It was left out.
- Sending lookups in bursts, or ten in a call, would be cheaper. But hosts would then be cheaper too, and the workload says 100 rows a lookup. It was not built.

## Noise from a table

The simplest table has a step be one run of it, at a random offset. That has only as many steps as entries, and the table's mean, however small, adds up in a hot row.
A step is now the difference of two runs. Its mean is exactly zero, and 256 KB give four billion steps. `noise_test.go` checks the variance, the tails,
the correlations, and that many steps make a random walk. The first weights are still drawn one by one, since among millions of rows some would otherwise be equal.

Replaying a recorded trace is cheaper still, but two minutes at a million rows a second are 60 GB of weights.

## Which rows to judge

| option | |
|---|---|
| every 64th rank | Its share of the reads is nearest to a 64th. But a host cannot scan just those rows. Looking them up instead would teach Freshet that they are wanted, and it would send them sooner |
| **a 64th of the keys** | Chosen. A host scans it as a `Part`, and probes stay uniform over all rows. The price is the error in the table above: 12% in staleness and 16% in error at 512 MB, since a few hot rows have much of the reads. It is the same sample in both runs of a comparison |

Of each other row the record keeps 16 bytes: the highest version acknowledged, and a hash. A digest of all rows would be smaller, but could not name the bad one.
At first only a *higher* version replaced that state. The planted bug "the origin uses a version twice" then tripped the wrong checkers, which pointed to a real flaw: an origin that wrongly calls a row unchanged
acknowledges an equal version, and would have passed.

A judged row is in one publish at a time. For all rows, that rule would merge the writes of hot rows as soon as a publish takes longer than a model second, which is 15 ms at a million rows a second.
So other rows do not wait. Two of their publishes may overtake each other, and the higher version is then the one expected.

## Void

A lab that fell behind used to count as a violation, which blamed Freshet for the machine. It is now `void`, and still fails.
Calling every run void whose cores were over 80% busy was rejected: a run at its highest rate is that busy, and if it met every limit it had cores enough.

## The runs of 8be687e0

`cost` at `62fd7946`, whose product differs from `8be687e0` only in comments. These are all the runs, from three machines of one kind. None had a violation or a failed row.

| precision | folders | speed | outcome | rows a second | µs a row: origin | relay | host | lab | publish p99, ms | mean staleness, s | cores busy |
|---|---|---|---|---|---|---|---|---|---|---|---|
| exact | memory | 16 | passed | 246,243 | 34.45 | 3.12 | 1.99 | 10.9 | 59 | 25.6 | 61% |
| exact | memory | 16 | passed | 246,243 | 32.29 | 2.99 | 1.89 | 10.4 | 53 | 25.6 | 60% |
| exact | memory | 18 | failed (a) | 271,256 | 38.15 | 3.12 | 2.11 | 11.4 | 1,730 | 27.1 | 75% |
| exact | memory | 20 | failed | 307,696 | 34.66 | 2.79 | 1.81 | 9.7 | 1,367 | 27.4 | 72% |
| auto | memory | 12 | passed (a) | 184,727 | 47.98 | 5.16 | 3.72 | 13.6 | 77 | 0.055 | 74% |
| auto | memory | 14 | passed | 215,435 | 46.08 | 4.76 | 3.41 | 12.3 | 98 | 0.083 | 78% |
| auto | memory | 15 | void (b) | 238,287 | 45.79 | 4.52 | 3.40 | 11.1 | 4,424 | 7.6 | 81% |
| auto | memory | 15 | passed | 230,810 | 45.37 | 4.49 | 3.25 | 11.5 | 529 | 0.31 | 78% |
| auto | memory | 15 | failed | 233,716 | 44.89 | 4.47 | 3.32 | 11.2 | 1,315 | 1.0 | 80% |
| exact | disk | 6 | passed (a) | 92,374 | 48.21 | 7.83 | 4.45 | 25.6 | 293 | 19.2 | 47% |
| exact | disk | 8 | passed | 123,170 | 34.48 | 4.78 | 2.96 | 17.2 | 240 | 22.2 | 41% |
| exact | disk | 10 | failed | 146,732 | 35.13 | 4.14 | 2.66 | 15.0 | 7,699 | 29.2 | 47% |
| auto | disk | 6 | passed | 92,374 | 45.94 | 7.54 | 4.78 | 21.0 | 292 | 0.056 | 44% |

(a) The machine's own host was busy: its cores waited 540 to 840 s in all, and under 100 s in other runs. So speed 18 may pass on a calm machine.
(b) At `1457ab16`, which differs only in how it works out `published_share`. A rate above the speed's own is a backlog from the warm-up being cleared.

The disk took 2 GB of plain writes at 1.6 GB a second. In the run that failed, the nodes wrote 0.46 GB a second to it, with their syncs.

To try the lab at its own goal against real servers, one run had twelve origin nodes, exact rows, and
`--speed 66 --regions 1 --copies 2 --warm-up 20m --measure 30m`. The lab offered 1.02 million rows a second, was never over 53 ms late, and took 4.5 µs a row.
The cluster acknowledged 932,000 a second on cores that were 88% busy, so the run was void.

## Tests and benchmarks replaced

| was | is | why |
|---|---|---|
| `TestALabThatFallsBehindFails`, and the case "slow readers" of `TestARunWithoutTrafficFails` | `TestALabThatFallsBehindSaysSoAndBlamesNoServer`, `TestARunThatLackedCoresIsVoidAndKeepsItsViolations` | The same lags and limit. The run is void, and does not pass |
| the tests of `stage` excused the violation "the trainer fell" | they excuse none | it is no longer one |
| `BenchmarkSteady`, `BenchmarkRegionCPU` | `cost`, with `--real-read-rate` and `--copies` | the same job, with weaker checks. The cost of an idle relay is no longer reported by itself |

The other benchmarks stay: they measure events that the lab has no figure for.
