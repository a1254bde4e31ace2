# "Void" discarded failures, and some tests got easier conditions after they failed

**Fixed in part.** Found by a model that read the changes to tests between `8be687e0` and `172943cd`.

**Cause.** On cores that were over 80% busy, the lab called a run that missed a limit `void`, and one that met its limits `passed`. So only the failures dropped out.

**Fix.** A missed expectation is `FAILED` on any cores, with the lack of cores noted beside it. `void` is left for a run in which nothing failed but the lab was late, so it can only take a pass away.
`TestARunThatLackedCoresIsVoidAndKeepsItsViolations` has two new cases, which fail without that.

## Played again

Each had three cores, and 32 MB. No run had a violation. "After" has the [handover of bases](264-mesh-refuses-during-a-change-of-relays.md).

| scenario | product | cores busy | outcome |
|---|---|---|---|
| `cut8 --speed 15 --regions 3 --seed 204` | `370bc3c3` | 90% | **Failed:** 23,080 rows. That was before the fix of [bug 266](266-refusals-just-after-a-cut.md). |
| the same, on five cores | after, and with that fix | 63% | Passed. The stalest row was 852 s old. The fix and the cores were not tried apart. |
| `lost-relay --shards 1` | `370bc3c3` | 71% | **Failed:** 133,613 rows, and hosts still refused at the end. |
| the same | after | 85% | **Failed:** 35,262 rows. All were ready 387 s after the relay's return. |
| `mesh-cut` | after | 87% | **Failed:** 16.5 s stale after recovery against 10, and 1.9 s in the worst minute against 0.5. It reached 10 to 16 s before the cut too. Nothing was refused. |
| `uneven-mesh --shards 1` | after | 84% | **[Failed](261-healthy-hosts-of-a-mesh-refuse.md):** 5,833 rows. |
| `restart-behind-relay --regions 2 --shards 1` | after | 46% | [Passed](269-lab-scenarios-miss-their-limits.md). |

`lost-relay` refuses when the relay *returns* and takes its partitions back. It did so without bases, which is fixed. But at this size the mesh does not keep up while the relay is away:
its stalest row grows steadily, to 731 s in one run and 795 in the other. That leaves about 10 real seconds for the change of senders. It was not played at its own 256 MB.

Not played, for want of cores and time: `sick-relay`, `sick-origin`, `change-relays`, `tangle`, `cost-faults`, `long-cut`, `shared-egress-storm`, and all that had passed.

[Later runs](../fault-scenarios-after-the-fixes.md) played most of those.

## What remains

Only the first of these has an expected failure. `$lab` is `sudo go run ./cmd/freshet-lab run`. Each is a failure until it is traced, or played whole on quiet cores with both runs reported.

| what happened | to do |
|---|---|
| `lost-relay` was void: other regions refused 19,037 rows, six minutes after the relay returned. | It has passed twice at that size. At 32 MB it is [bug 543](543-late-partitions-get-half-a-link.md), which has an expected failure. |
| `mesh-cut` was void: 90 s stale after recovery, against a limit of 10. | It passed on cores that were 65% busy, and still fails on busy ones. |
| `sick-relay` and `sick-origin` were void: 2.5 and 3.7 million rows failed. Two of six faults were replayed. | Played whole, neither failed a row. `sick-origin` passed, and `sick-relay` missed another limit in each of two runs. Review 0679b617, which made the judges of sickness more lenient. |
| `change-relays` did not finish its change, and failed 1,744,102 rows. A second run was counted as a pass. | It has passed on cores that were 91% busy. The first run is not traced. |
| `cut8` is marked fixed, though one seed refuses 111 rows (a0dbef68). | `$lab cut8 --size 32MB --speed 15 --regions 3 --seed 204` |
| The lab's open publishes went from 128 to 32 after 33,873 timed out (00072ada). | Set `mostCalls` in `lab/traffic/outbox.go` to 128, and run `$lab cost-faults`. |
| `TestASiblingFillsALinkWhoseWayBackHasATenthOfItsBudget` and `TestTwoRelaysStillFillTheLinkWhileRelaysForNewShardsAreListed` filled 75% and 83% of their links, and got quiet cores (92eff433). | Since bug 500 was fixed, each has filled 98% or more in three runs of three, sharing four cores with five other jobs. That was without the race detector, so they are still `isolated` in `lanes/suites.go`. |
| `TestAFullLinkFavoursWhatIsSaidToMatter`, which is isolated too, and `TestATrainerStartsWhileTwoOriginNodesCannotReachEachOther` each failed once in CI. | Find the causes. |
| `tangle` excuses Asia's relays, which refused in two runs of two. | The excuse now [covers only a span](../easings-judged-a-second-time.md). |
| The mutants `clock-runs-slow` and `restored-with-frontier-held-back` survived their cluster tests, and got unit tests (75461777, dbe95108). | [Both are explained](../easings-judged-a-second-time.md): neither gives a wrong answer in those tests any more. |
| A constant in `internal/feeding/feed/overflow.go` was raised until it covered a test's 600 rows (fd0930bd). | 7be8fffd added a test beyond it. See that `go test ./internal/simulation -run BesideOverflowedRows` passes without its mark. |
