# A paced rollback made hosts refuse with no fault

**Fixed.** Found by a model that traced the rest of [514](514-rollback-floods-a-serving-shard.md).

**How it showed.** 30,000 rows of 512 bytes were rolled back over 2 Mbit/s, under a target of 13 s and a bound of 20. In one run with no fault, 16 of 233 lookups failed.

**Causes.** The pacer reckons with a region's whole link and its whole backlog.

1. The groups took grants in turn, but those were of 40 to 626 rows. So one group got up to 2,700 rows ahead, which is 17 s of its leader's third of the link.
2. A backlog of 8 s in all let grants go on until the region was at the limit. With the groups level, some partition still waited for 14 s. We take that to be one whose part of the link shrank as its neighbour got rows, but did not measure it.

**Fix.** Each grant goes to [the waiting group that has published least](../../internal/publishing/pacing/turns.go). And once a region has all that the stopped writers left, only its age counts.
The backlog was there to see past cold rows, and none is left by then.

About half of these runs had the fault of 514. All shared four cores with several others. The rows need 62 s of the link.

| | runs | with failed lookups | greatest sampled age of the shard, s | the command took, s |
|---|---|---|---|---|
| before | 8 | 2 | 17.1 to 19.8 | 55 to 67 |
| level groups alone | 5 | 0 | 16.0 to 18.7 | 54 to 64 |
| the age alone | 3 | 0 | 12.3 to 16.5 | over 85 |
| both | 6 | 0 | 8.4 to 14.7 | 58 to 81 |

An export's files each have one group's rows too. Three imports of one over the same link reached at most 12.8 s, so they were left alone.

**Tests.** `TestGroupsStayLevelThoughGrantsDifferInSize`, `TestAGroupThatWasAwayDoesNotGetEveryGrant` and `TestARollbackGoesByARegionsAgeThoughItsBacklogIsShort`.

**Cost.** Less is in flight, so a rollback that is larger than a window can end later, also for regions with wider links.
