# Idle watchers kept an origin node busy, and status could leave them out

**How it showed.** `TestATrainerIsServedBesideIdleStreams` failed once in CI, whose output was lost. Run on crowded cores, it showed two faults, and either can fail it.
Both are older than 294155b.

**Causes.**

- A port remembered only its last eviction. The test's client fills two pools, so a good trainer's next call evicts from one or the other. If that was an unfinished
  request, status no longer spoke of the open streams. We saw that on one node of three. The test fails when it is so on all. An operator would have been told of one hoarder of two.
- Each `WatchLeaders` stream looked at the node's terms and grids 20 times a second. At the limit of 4,096 streams, three nodes took all of three cores. With other work on those cores,
  groups lost their leaders, and no node gave its report within the two seconds that status waits.

**Fix.** The port remembers the last eviction of each kind, and status names all those of the last minute. One goroutine looks for changes, and wakes the streams.
Otherwise a stream wakes once a second, to repeat itself.

**Measured,** twice each, on three cores of a busy machine. Beside the idle streams a node took 0.83 and 0.95 cores, and now takes 0.35 and 0.56. The test's trainers were done after 10 and 19 s, and now after 3 and 7.

**Tests.** `TestOneKindOfEvictionHidesNoOther`. No test holds the cost of a watcher to a limit. The test that failed is unchanged.

**Cost.** The warning can be longer.

**Found by** CI.
