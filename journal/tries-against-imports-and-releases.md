# Tries against imports, exports, releases and overrides

A model that had not written them read the fixes of bugs 1211 to 1233, 1292, 1440 to 1452, 1480, 1481, 1510 and 1511, and tried them on real processes.

## Found

All six are fixed: [1560](bugs/1560-salvage-of-a-canary-promotes-it-everywhere.md), [1561](bugs/1561-export-from-before-a-retired-release-is-empty.md), [1562](bugs/1562-stopped-host-holds-up-a-retirement.md), [1563](bugs/1563-promote-blames-lookups-that-nobody-makes.md), [1564](bugs/1564-held-room-refuses-ids-under-all-is-well.md) and [1565](bugs/1565-retire-misses-hosts-after-relays-restart.md). The last turned up when a test that was meant only to guard the fix of 1562 failed before that fix.

## What held

Each was run once, unless a count is given.

- "The origin is empty" as printed, from an export and from a salvage, with two models, a canary, a retired first release and a loading one.
- "Go on from a backup" with a created release: from a backup with stopped writers whose release was retired later, from the folders of `4783cbfe`, and with five nodes after an earlier override and two replaced disks. A salvage can still be imported before the override.
- Two restores into a new cluster, each killed twelve times, with six kills of origin nodes. Once a restore had begun, the watched host gave only refusals or whole tables.
- An import that filled the capacity beside a trainer, through eight kills of origin nodes. It ended, no acknowledged id was lost, and the rows passed the capacity by 1.3%. Of two imports that began together and did not both fit, one was refused with no row published, four times of four.
- An import through a link that moved, from a folder that was deleted meanwhile.
- `export --at` and a rollback over one delete of 85,000 rows of 1 kB, with a member down during the delete and three kills during the rollback. Both gave the old rows bit for bit.
- Exports by `4783cbfe` with a created release and a retired base, into the upgraded cluster and into new ones.
- A retirement of a release whose writers were stopped, and then a bare `--resume-writers` for another.

## The altered tests

| test | verdict |
|---|---|
| `TestALoadThatWasHeldBackWaitsUnderANewLeader` | As strict for a region that is heard: it fails if the client hides that it was held, and if the origin ignores that. It no longer demands the wait for an unheard region, which was bug 566. It no longer goes through a real leader's `Reserve`, but does use the real client and `pacingRequest`. |
| `expectOriginRows` | As strict. It counts by `List`, on which the export rested too. Its callers no longer exercise `export --table` by the way. |
| `TestARescueOfTwoModelsKeepsEachApart`, the simulation's `Eligible`, the merge test, and the two tests that lost their marks | As strict or stricter. |
| the mutants `pacer-forgets-rows-in-flight`, `pacer-starts-empty-after-a-failover` and `old-history-passes-for-new` | The same faults, and each is killed by its test's own assertion. |

The unit tests of 1445, 1292 and reservations fail without their fixes: with no word taken from the export, with equal shares, and with others' room, a writer's own room or the expiry ignored. One gap is left in 1445: no unit test fails if `liveReleases` never calls `mayKnowLaterSwitch`.

## Leads

- The dry run of an export now fails while a rollback has stopped the writers or the origin is closed. That is the import's own verdict, but "Take a backup" uses the dry run only to check the files. It also fails for a table that plain publishes fill, once ids have been added.
- A restored cluster has a retired first release as complete and empty, so a ranker that is pinned to it gets "not found" where the old cluster refused.
- A restore of a canary into regions of other names may never close the release that some region still serves. This was only read.
- A relay forgets a lost host's unnamed lookups after ten minutes or at its own restart, though the host may serve until its bound.
- An import that is paused for over 30 seconds takes its reservation again with no check.
- Just after `--resume-writers`, status once still called that rollback running.
- Not run: the fix of 566 and the priority of restored rows on shaped links, a removed region's bound, an override from backups of members that were all replaced, S3, TLS, and towers.
