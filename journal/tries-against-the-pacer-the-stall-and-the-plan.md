# Tries against the pacer's view of full regions, the stalled region, the chart and the plan

A model that had not written these changes tried them on real processes, beside `102c2244`. The three cores were crowded, so old and new ran side by side. Each figure is from one run. The runs counted refusals, ages and rows, and did not compare the values of answers.

## The pacer, and the linked reserve

**One find, which is fixed:** [a full model hid a slow link from the others' loads](bugs/2130-a-full-model-hides-a-slow-link.md). With that fix, the cases of bug 2000 (beside a healthy region) and bug 2001 still pass. So does that of bug 2040.

## The stalled region

Four regions shared an egress, with a target of 8 s and a bound of 24 s. No healthy region refused.

| case | the others' greatest age, before | and now | the fullest window, now |
|---|---|---|---|
| 5.6 Mbit/s, and one region reloads 7.5 MB from empty disks | 9.1 s | 9.1 s | 99.1% |
| 5.9 Mbit/s, one region's own link is too thin for its bound, and an origin node is killed | 13.7 s | 13.1 s | 99.0% |

The reload took as long as before. In the second case the others missed their target with no fault too.

## The chart

On a real API server, both sites went from the chart of `102c2244` to the new one. The budget of unlisted nodes changed its field with server-side and client-side apply, and `helm rollback` took it back.
These also worked: `--reuse-values`, more hosts, and another number of shards with fewer copies. Helm 3 was not run.

## The plan

A model of 150 MB, in rows of 256 bytes, ran at the printed memory under the kernel's limits: 327 MB for the host and 396 for each relay. They answered 24 callers, each of which asked for 5,000 rows at a time.

| load | least room on the host | result |
|---|---|---|
| 6% rewritten a minute | 38 MB | held |
| 6% deleted and replaced by new ids a minute, for five minutes | 19 MB | held |
| 10% deleted and replaced every 4 s, twelve times | none | **every host and relay stopped** in 2 runs of 2, but no lookup failed |
| the same after `0ad1c05f` | 13 MB | held |

Before that commit, a copy looked for deleted rows to compact only ten times in a target.

**The plan counts no tombstones,** since it is not told of deletes. Here 700,000 took 23 MB. The sizing page now says so.

Odd `--shards` with a mesh gave files that `freshet check` accepts, and numbers out of range were refused.

## The changed tests

| test | judgement |
|---|---|
| `TestARegionReturnsIfTheEgressHoldsTheBoundForAll` | As strict. It keeps its limit of 0.22, and 0.24 is half way between its two needs. Its mark now matches any part that is too small, so it would not show a step back. `TestAStalledRegionGetsWhatTheOthersCanSpareHalfWayToTheirBound` would. |
| `TestPlanWritesAConfigurationThatFitsTheModel` | Stricter: it is still exact, has three more cases, and allows no advice. The capacity of 327 GB was not worked out again. |
| `TestARelaysMemoryCountsItsLog` | As strict, with the margins written out apart from the code. |
| `TestEvictionsTakeOneOriginNodeAtATime` | Stricter. Its check of an unready node fails when that budget has `AlwaysAllow`. |
| the three with new signatures | They assert what they did. |

`TestLargerPlannedClustersHoldTheirModels` has still not been seen to fail.

## Leads

- By our reading, a region that is held half way to its bound for a stalled one has only half its margin for a cut.
- Compaction lets an eighth of the rows go to waste while memory is ample, and the plan leaves a twentieth. A large shard, whose fixed allowance counts for little, may therefore warn under steady deletes.
- A full shard beside a serving one of the same region was only read, and so were ZFS and steal time.
