# 1324: `freshet plan` wrote another cluster than it sized, in too little memory

Found by a model that ran Freshet from its manual, as a new user would.

**How it showed.** With `--shards 8` it sized relays at 15 GB, and wrote relays that held 100 GB. It printed 25 origin machines and wrote 18. For a mesh it wrote partitions to which `freshet check` objected. A host with the memory that it printed for 500 MB stopped at 85% of the rows.

Reading the code gave three more. It printed figures for exact rows and wrote `precision: auto`. It wrote neither `--max-step` nor `--waiting-weight`. And it rounded needs to two digits, so 1.04 GB became 1.0.

**Cause.** The file and the figures were worked out apart. The figures left out the process itself and the margins at which nodes stop.

**Fix.** One shape is chosen from the model, the machines, the shards and the links. Both the file and the figures come from it.

- There are at least as many groups as origin machines, and machines are counted in whole seats. The figures are those of the fullest.
- Memory comes from the functions by which nodes stop, through `headroom.LimitFor` and `HeldByOrigin`. It includes the 5% of room below which a node warns.
- `--write` prints every node's memory and disk, rounded up. With `--drift` it predicts `auto`. Without, the links and the origin are sized for raw rows, which is the worst case, and a relay's log for rounded ones.

**A wrong guess.** We first gave the process 48 MiB on a host, from the 30 MB of [an idle one](../a-hosts-memory.md). With 20 MB of rows, under a limit that the kernel enforced, that host ran short. After a load it holds about 46 MB beside its rows. A host now gets 96 MiB, and a relay 128.

| one run each, under the kernel's limits | rows of a node, MB | least room left on a host; on a relay, MB |
|---|---|---|
| 250 MB of 256-byte rows, two shards | 140 | 61; 71 |
| 30 MB of 16-byte rows | 87 | 72; 84 |

**Limits.** These runs had a load and a minute's churn, but no lookups, deletes or cut. The origin's factor for a cut of 30 minutes is still worked out, and not measured. The factors for rows are still measurements that the plan repeats. A file's `capacity` may be up to four times the model, for which the hosts are not sized; the file says so.

**Tests.** `TestThePlannedClusterHoldsThePlannedModel` runs the written settings at the printed memory and disk, and `TestLargerPlannedClustersHoldTheirModels` does so with `-heavy`. The first was seen to fail with the old formula for memory. `TestPlanWritesAConfigurationThatFitsTheModel` and `TestPlanWritesTheSteeringThatItPredicted` were seen to fail on the old command. `TestEveryShapeDividesEvenlyAndItsFullestMachineHasRoom` and `TestANeedIsNeverRoundedDown` failed on an even spread and on rounding to the nearest.

**Tests that changed.** A model of 100 GB now gets a capacity of 327 GB, and not 324, since a node is full at 4% and 290 MB where the plan assumed 5%. `TestARelaysMemoryCountsItsLog` expects the margins too, as exactly as before. Two others only call renamed functions.
