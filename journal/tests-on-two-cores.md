# The tests on two cores

`make test` failed on two cores: `e2e` ran out of its 30 minutes, and tests that took a minute alone ran out of their four.
A stall that shows only in a starved cluster would look the same, so we traced it first. We found none. There were four causes.
"Half speed" below is two cores, of which two busy loops take half.

**A cluster costs CPU while it does nothing.** On our virtual machine an idle cluster of six processes took 0.72 of a core under the race detector, and 0.49 without.
That is its timers: an origin node's threads go to sleep 2,400 times a second. `go test` ran a cluster for each core. It now runs one for every four.

**Two clusters stayed up beside all later tests.** `testscript` makes each script a parallel subtest, which queues behind every test that has yet to run.
One such cluster was found 220 s old and still waiting, on 0.46 of a core. The scripts now run at once.

**Two tests raced the machine.** `outrun` needs a backlog, and the link carries one step of its trainer in about a second. A slower trainer never got ahead, however long it tried:
that was the test which "stalled". If its 25 steps leave no backlog, it now rewrites whole tables, which is ten times the rows for twice the time.
The demo called itself broken if no row had flowed by the end of `--duration`. It now waits for the first rows as part of its start.

**The race detector does not fit.** Two regions, eleven processes, at half speed, one run each:

| nodes | idle, in cores | 10 steps |
|---|---|---|
| with the detector | 0.83 | 31 s |
| and `GOMAXPROCS=1` | 0.66 | 27 s |
| and `GOGC=400` | 0.86 | 25 s |
| without it | 0.46 | 5 s |

At a third of the speed, with the detector, relays often heard nothing from a leader for 4 s, and links were 30% used. We put that down to leases of 600 ms that lapse,
as a leader without one may send nothing. At half speed the lab's own readers, with the detector, had 100 of 193,200 rows served in time.

We could have had more patience, less load or slower timers, but each changes what a fault test proves. So the packages that run whole clusters
have the detector only on four cores or more, which CI has. `make test CLUSTER_RACE=true` insists on it. The other packages are tested alike on any machine.
