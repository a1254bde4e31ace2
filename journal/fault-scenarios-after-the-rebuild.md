# The lab's fault scenarios, after the hot path was rebuilt

Most had not been played since `8be687e0`. These runs are of `0a896ec2`, on direct links unless the scenario says otherwise.
Up to twelve shared one machine of 32 cores, at first with the audit, so nearly all are smaller than their files ask. `SMALL` is `--size 32MB --regions 2 --shards 1`.

No run showed a wrong answer, a lost row or a window over its budget. The one violation was that the first `change-relays` did not finish its change.

| scenario | flags | outcome | cores busy | expectations missed |
|---|---|---|---|---|
| `budget-faults` | `--size 32MB --shards 1` | passed | 85% |  |
| `bulk` | `--size 16MB --speed 30 --regions 2 --shards 1` | passed | 82% |  |
| `change-relays` | `--size 32MB --regions 2` | **failed** | 86% | `ready_after_s` not measured; `bystanders_not_ready` 6; `dropouts` 3; `rows_failed` 1744102 |
| `change-relays`, again | `--size 32MB --regions 2` | passed | 75% |  |
| `chaos` | `--size 32MB` | passed | 84% |  |
| `clock-step` | `SMALL` | passed | 67% |  |
| `cold-region` | `SMALL` | **void** | 84% | `bystanders_not_ready` 1 |
| `cold-region`, again | `SMALL` | passed | 70% |  |
| `cut8` | `--size 32MB --shards 1 --seed 401` | passed | 78% |  |
| `dedicated-relays` | `SMALL` | passed | 68% |  |
| `detour` | `--size 32MB --shards 1` | passed | 82% |  |
| `disk-faults` | `--size 32MB --regions 3` | passed | 70% |  |
| `grow` | `SMALL` | passed | 70% |  |
| `host-restart` | `SMALL` | passed | 57% |  |
| `leader-failover` | `SMALL` | passed | 68% |  |
| `long-cut` | `--size 16MB --regions 2 --shards 1` | **void, and stopped** |  |  |
| `long-cut`, again | `--size 16MB --regions 2 --shards 1` | **failed** | 75% | `origin_memory_growth` 2.979 |
| `long-rollback` | `SMALL` | passed | 68% |  |
| `lossy` | `SMALL` | passed | 33% |  |
| `lost-relay` | `--size 64MB --shards 1` | **void** | 85% | `bystanders_not_ready` 9 |
| `many-hosts` | `SMALL` | passed | 58% |  |
| `mesh-cut` |  | **void** | 82% | `recovered_worst_minute_s` 3.703; `recovered_worst_staleness_s` 89.71 |
| `origin-faults` | `SMALL` | passed | 64% |  |
| `overload` | `SMALL` | passed | 80% |  |
| `refill` | `SMALL` | passed | 67% |  |
| `region-power-loss` | `--size 32MB` | passed | 82% |  |
| `relay-failover` | `SMALL` | passed | 65% |  |
| `replace` | `SMALL` | passed | 67% |  |
| `restart-behind-relay` | `SMALL` | **failed** | 71% | `ready_after_s` 326.7 |
| `retrain` | `--size 16MB --speed 30 --regions 2 --shards 1` | passed | 82% |  |
| `rollback` | `SMALL` | passed | 72% |  |
| `rolling-restart` | `SMALL` | passed | 68% |  |
| `shaped` | `SMALL` | passed | 32% |  |
| `shared-egress-storm` | `--size 32MB --shards 1` | **void, and stopped** |  |  |
| `shared-egress-storm`, again | `--size 32MB --shards 1` | **failed** | 76% | `others_rise` 0.162 |
| `sick-origin` | `SMALL` | **void** | 85% | `ready_after_s` not measured; `bystanders_not_ready` 6; `rows_failed` 3699491; `sick_importer_changes` 19 |
| `sick-origin` | `SMALL --only loss` | passed | 62% |  |
| `sick-origin` | `SMALL --only slow-disk` | passed | 62% |  |
| `sick-relay` | `SMALL` | **void** | 86% | `bystanders_not_ready` 5; `false_sickness` 1; `rows_failed` 2512485; `sick_importer_changes` 15; `sick_quiet_after_s` 733.9 |
| `sick-relay` | `SMALL --only loss` | passed | 72% |  |
| `sick-relay` | `SMALL --only slow-disk` | passed | 84% |  |
| `slow-link` | `--size 32MB --shards 1` | passed | 80% |  |
| `starvation` | `--size 16MB --regions 2 --shards 1` | **void** | 85% | `ready_after_s` not measured |
| `starvation`, again | `--size 16MB --regions 2 --shards 1` | passed | 75% |  |
| `storm` | `SMALL` | passed | 82% |  |
| `stranded` | `SMALL` | passed | 64% |  |
| `tangle` | `--size 32MB` | passed | 71% |  |
| `tombstones` | `SMALL` | passed | 78% |  |
| `uneven-mesh` | `--size 32MB --shards 1` | **failed** | 76% | `bystanders_not_ready` 3 |

## Runs that we spoiled

We started two more clusters on cores that were already 85% busy. Within a minute regions began to refuse in the runs there, whatever their faults.
That spoiled the first `change-relays`, `cold-region`, `long-cut`, `shared-egress-storm`, `starvation`, `sick-origin` and `sick-relay`. Each was played again, but the last two only for the faults that came after that moment.
A small cluster takes 1.5 cores, and a mesh of four regions 3 to 4. Keep the cores under 75% busy.

## What failed with cores to spare

None of these was traced, played again or compared with older code, so each may be a regression.

- `uneven-mesh` refused 6,790 rows. It had a quarter of its size, so headers took more of each link.
- `long-cut` had an eighth of its size, so memory that does not grow with the model counted eight times as much.
- `restart-behind-relay` was ready after 327 s, where 300 are allowed.
- `shared-egress-storm` raised the other regions' mean by 16%, where 10% is allowed.

`lost-relay` was void, but is suspect too: the other regions refused 19,037 rows six minutes after the relay came back.

## Not played

`budget-drop` takes an hour. `fleet-restart`, `cost-faults` and `cost-catch-up` need most of the machine.
