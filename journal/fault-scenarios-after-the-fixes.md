# The lab's fault scenarios, after the fixes

[The last runs](fault-scenarios-after-the-rebuild.md) were of `0a896ec2`. Nearly all of these are smaller than their files ask. `SMALL` is `--size 32MB --regions 2 --shards 1`.
No run that ended showed a wrong answer, a lost row or a window over its budget.

## On `f99573ec`

Up to six runs shared ten cores. The audit and other tests ran on the machine's other cores, and on the same disk.

| scenario | flags | outcome | cores busy | expectations missed |
|---|---|---|---|---|
| `budget-faults` | `--size 32MB --shards 1` | passed | 69% |  |
| `chaos` | `--size 32MB` | passed | 81% |  |
| `clock-step` | `SMALL` | passed | 86% |  |
| `cut8` | `--size 32MB --shards 1 --seed 401` | passed | 81% |  |
| `disk-faults` | `--size 32MB --regions 3` | passed | 88% |  |
| `grow` | `SMALL` | passed | 57% |  |
| `host-restart` | `SMALL` | passed | 81% |  |
| `long-rollback` | `SMALL` | passed | 84% |  |
| `many-hosts` | `SMALL` | passed | 52% |  |
| `origin-faults` | `SMALL` | passed | 78% |  |
| `refill` | `SMALL` | passed | 81% |  |
| `region-power-loss` | `--size 32MB` | passed | 86% |  |
| `replace` | `SMALL` | passed | 88% |  |
| `restart-behind-relay` | `SMALL` | **failed** | 88% | `ready_after_s` 389.7 |
| `restart-behind-relay` | `SMALL` | **failed** | 82% | `ready_after_s` 326.8 |
| `rollback` | `SMALL` | passed | 77% |  |
| `shared-egress-storm` | `--size 32MB --shards 1` | **failed** | 70% | `dropouts` 2 |
| `sick-relay` | `SMALL` | **failed** | 81% | `sick_named_share` 0.883 |
| `tangle` | `--size 32MB` | **failed** | 85% | `bystanders_not_ready` 3 |
| `tangle` | `--size 32MB` | passed | 61% |  |

## Just before

These shared seven cores with builds and tests. "Between" is `85ce79af` with the fixes of [261](bugs/261-healthy-hosts-of-a-mesh-refuse.md) and [543](bugs/543-late-partitions-get-half-a-link.md).

| scenario | product | flags | outcome | cores busy | expectations missed |
|---|---|---|---|---|---|
| `change-relays` | between | `--size 32MB --regions 2` | passed | 91% |  |
| `lost-relay` | `f3198efd` | `--size 64MB --shards 1` | passed | 90% |  |
| `lost-relay` | between | `--size 64MB --shards 1` | passed | 75% |  |
| `lost-relay` | between | `--size 32MB --shards 1` | **failed** | 62% | `bystanders_not_ready` 6 |
| `mesh-cut` | between |  | **failed** | 96% | `recovered_worst_minute_s` 201.5; `recovered_worst_staleness_s` 827.4 |
| `mesh-cut` | between |  | **void, and stopped** |  |  |
| `mesh-cut` | between |  | passed | 65% |  |
| `restart-behind-relay` | between | `--size 128MB --regions 2 --shards 1` | stopped |  |  |
| `sick-origin` | `f3198efd` | `SMALL` | passed | 70% |  |
| `sick-relay` | `f3198efd` | `SMALL` | **failed** |  | `sick_importer_changes` 6 |
| `uneven-mesh` | `f3198efd` | `--size 32MB --shards 1` | **failed** |  | `bystanders_not_ready` 3 |
| `uneven-mesh` | between | `--size 32MB --shards 1` | passed | 77% |  |

## The failures

- **`tangle`.** Two hosts of Oceania each failed a probe just as their clocks and their relays' stepped by 5 hours. Such a lookup waits for a fresh proof, and a probe gives up after 2 s.
  That is the likely cause, but no log shows it. One relay of Europe touched the bound soon after it had recovered from its old disk. The same seed passed on quieter cores.
- **`sick-relay`** failed no lookup in either run. In the first, both of Europe's relays logged a hanging disk during `stutter`, and dropped their imports for seconds. That was the machine's disk, and no fault of the scenario.
  In the second, status named the relay with the slow card for 88% of the time, where 90% is asked. That is not traced.
- **`restart-behind-relay` and `shared-egress-storm`** are [bug 269](bugs/269-lab-scenarios-miss-their-limits.md).
- **`uneven-mesh`** was bug 261, and passed with its fix. **`lost-relay`** at 32 MB is what is left of bug 543. It failed 4,827 rows.
- **`mesh-cut`.** We started a second copy on the same cores by mistake. Partitions then kept going round links that looked slow, and the mesh had not recovered when the run ended. It passed with cores to spare.
  All four of its bad runs, the two earlier ones included, had cores over 80% busy. Its limit of 10 s is one real second.

## Not played

For want of cores and time: `budget-drop`, `bulk`, `cold-region`, `cost-catch-up`, `cost-faults`, `dedicated-relays`, `detour`, `fleet-restart`, `leader-failover`, `long-cut`, `overload`, `relay-failover`, `retrain`, `rolling-restart`, `slow-link`, `starvation`, `storm`, `stranded`, `tombstones`.
