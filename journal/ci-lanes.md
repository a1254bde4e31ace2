# CI in lanes

CI took 42 minutes on 32 cores. Its stages ran in turn, eleven long end-to-end tests ran alone, and the rest ran eight at a time.
Tests now run in lanes with cores of their own, a process for each top-level test, longest first, admitted by the CPU that each was measured to use.

The figures below are from 6 cores of a 32-core EPYC virtual machine whose other cores were busy, one lane at a time, and one run each.

## The tests do not mostly wait

That was our wrong guess. They look as if they sleep, but an idle cluster of six processes takes 0.8 to 1.0 cores under the race detector, and 0.38 without.
No function of ours stands out in its profile: it is timers, the scheduler and the collector. So the limit is core-seconds:

| Lane | Jobs | Core-seconds | Measured |
|---|---|---|---|
| `clusters` | 290 | 11,000 to 15,000 | estimated from 25 jobs, which took about 55 each |
| `spare` | 630 | about 2,750 | 1,350 for the simulations, and about 1,400 for the protocols' unit tests |
| `python` | 55 | 2,830 | 619 s on 6 cores, before it had timings |
| `quiet` | 19 | 1,136 | 567 s on 4 cores |
| `units` | 532 | 499 | 397 s on 2 cores |

About 20,000 core-seconds on 32 cores is 10.5 minutes with no core ever idle. Builds and linters come on top.

**Crowding is worse than proportional.** The idle cost is a fixed tax, and real work gets what is left.
On 6 cores, a cluster was ready in 5 s beside two others, in 8 to 11 s beside five or six, and once in 30 s.
So `clusters` is filled to only 80%, and tests that read no clock take up the rest at idle priority.

## What each change gains by itself

| Change | Gain |
|---|---|
| Lanes side by side | `quiet`, `python` and `units`, 26 minutes in all as measured above, run beside `clusters` |
| The `spare` lane | 2,750 core-seconds need no cores of their own. In a run of 11 minutes that is 4 cores |
| A process for each test | Tests that are not parallel run side by side all the same. `group`'s took about 10 minutes in all, and its longest takes 3. A crash loses one test, and each test's CPU is known |
| Longest first | In the order of their names, the longest Python file, of 240 s, started near the end. Not measured with the new order |
| `GOGC=400` for racing nodes in `clusters` | An idle cluster takes 0.70 cores in place of 0.83 |
| `GOMAXPROCS=4` for the same nodes | 0.81 cores in place of 0.91 with 20 |
| `t.Parallel` in eight parents | Nothing in the lanes. A plain `go test ./e2e` no longer runs them one by one |
| A wait in place of the 10 s sleep in `TestTheOriginsLogStaysBounded…` | Under 20 cluster-seconds. It now checks who leads, where it assumed so |

`GOGC` has a cost: a node that is given it does not tune its own collector (`headroom.Limit`).
That still runs in every test that measures memory, since those use the plain program, and under the detector in the `quiet` lane.

## What did not work

| Tried on an idle cluster | Cores | Its control |
|---|---|---|
| Huge pages for the detector's shadow memory | 0.87 | 0.90 |
| Clearing shadow memory without `mmap` | 0.90 | 0.90 |
| `GOMAXPROCS=2` | 0.79 | 0.81 with 4 |
| `SCHED_BATCH` | 0.81 | 0.86 |
| Folders in memory | 0.82 | 0.86 |
| Timer slack of 1 ms | 0.79 | 0.86 |

The last three gain a little, but change the timing or the disks that fault tests are about.

- **Replacing sleeps.** The plain sleeps of `e2e` come to about 600 s, a twentieth of its cost. Of those that we read, nearly all are the span of a fault, or a window in which something must not happen. They stay.
- **The detector's second of sleep at exit** was off already for the `freshet` command. Short commands are 3.5% of the CPU, so polling `freshet status` less often would gain little.
- **`gotestsum`, or `go test -parallel`,** which we did not try. They count tests and not cores, and cannot start the longest first. Jobs take from 0.0 to 3.4 cores.
- **`chrt --idle` under `setsid`** does nothing, since the kernel first divides the CPU among autogroups. The runner's jobs share one.

## On two cores

Lanes run in turn, and clusters without the detector, as [before](tests-on-two-cores.md). `GOMAXPROCS=4 make test` insists on the detector, in place of `CLUSTER_RACE`.
The `units` lane was run on two cores from a clean clone, and six jobs of `clusters`, which took 83 s. The whole was not. By these figures CI would take about two hours there.

## The first whole run

At b15cc472 it took 1,267 s, on guessed timings, and with six tests that waited out their four minutes. Linting took 53 s, building the tests 128 s, and the tests 24,000 core-seconds.
So the suites are now built side by side, and the slow linters run at idle priority beside the tests.

`TestASiblingFillsALinkWhoseWayBackHasATenthOfItsBudget` and `TestTwoRelaysStillFillTheLinkWhileRelaysForNewShardsAreListed` filled only 75% and 83% of their links.
They ran beside a test that was guessed at 1.2 cores and took 5.5. Outside the lane they gave 99% and 98%, as 8be687e0 does.
Crowding is the likely cause, and not a proven one: relays now also wait for a slow disk. Both tests are unchanged, and have moved to the quiet lane.

## The second

At f8f824c2 it passed in **1,085 s, which misses the target of 900.** Installing took 38 s and building 40, with Go's and Python's caches warm.

| lane | cores | seconds | core-seconds |
|---|---|---|---|
| `python` | 5 | 1,004 | 3,998 |
| `spare` | idle ones | 922 | 3,479 |
| `clusters` | 21 | 849 | 14,727 |
| `quiet` | 4 | 795 | 1,404 |
| `units` | 2 | 432 | 498 |

That is 753 s of all 32 cores, so no balance of the lanes reaches the target without crowding the clusters. The tests must use less CPU.
Not tried: moving the Python client's tests to `units` once that has ended, which should save about two minutes, and fewer wake-ups in idle nodes, which would cheapen every cluster.
