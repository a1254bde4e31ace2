# Tries against status, the alerts and the runbook

These test [the verdict that judges by outcomes](status-judges-by-outcomes.md), and replay the shortened runbook. They found no bug in the programs, and five steps of the manual that misled.

Each cluster had three origin nodes, three groups, two shards of two relays, TLS and a Python trainer, on four crowded cores. Each site had its own Prometheus with the shipped files. Each case ran once.

## Outages, by the manual

| outage | what fired | the manual's steps |
|---|---|---|
| Both serving relays of a shard are killed. | `FreshetStatusCritical`, for `shard_silent` and `age_unknown`, within 95 s | Mended. They led to a page about a cut, which allows 8 minutes, while lookups were already failing. |
| Two origin nodes lose their disks. | `FreshetNoLeader` | The override worked, and `verify` mended nothing. Mended: "An empty folder will do" is true only of one node. |
| All origin disks are lost. | `FreshetNoLeader`. `FreshetWrongFolder` was pending. | A salvage into a new cluster gave the same bytes for the 5,000 rows that were compared. Mended: the first step stopped a serving region without moving its traffic. |
| The origin comes back on a backup. | `FreshetColdStartWaiting`, before any other | The rescue gave the same bytes. Mended: the alert's entry led only to the steps for a loss of power. |
| A cold start, with a relay dead | The same, and `origin_unchecked`. Status had `publishes_wait`. | `resume` worked. Mended: `publishes_wait` advises a restart, so the runbook now puts other warnings first. |
| The trainer's rows grow a thousandfold. | `FreshetScaleChanged` | The rollback worked as written, and the alert ended. |
| The origin reaches its capacity. | `FreshetRefusing`, for `new_ids` | Not followed. |
| A table's first import is killed. | `FreshetRefusing`, for `table` | Running it again worked. |

## False alarms

Status had no critical warning in any of these:

- a leader was paused for 28 s, and woke after its trainer had ended;
- both followers were paused, and the trainer was killed meanwhile;
- the origin nodes restarted in turn;
- a region went from two shards to one, and a model was added to the file;
- a rollback had stopped the writers.

With plain hosts and a target of 3 s, all of 100 calls said "All is well.", idle or training. A paused host took about 5 s to be missed. When it woke, status blamed the hosts and not the link.

## The tests

- The demo and the four browser tests pass. So do the tests of `status`, `intake` and `cmd/freshet`, and the new test of alerts, under the race detector.
- Each of the four new promtool cases fails with the old rules. Six single changes to the new rules were each caught: no `freshet_groups`, a code not left out, grouping by instance, no `for` in either alert, and the threshold in the summary about memory.
- `TestANodeWarnsWellBeforeItsRowsFillItsMemory` is stricter than before. It fails without the fix, and also if the share is raised from 5% to 6%.
- `TestAHostsReportHasRoomForEveryRelease` is stricter too. It fails with the old limit.

## Leads

- Status says "All is well." while hosts refuse a table in its first load, and for 30 s after that load has died. It then warns, but exits with 0, though `FreshetRefusing` is critical. A full origin also exits with 0.
- By the code, a request that only opens a writer does not count as waiting. So `publishes_wait` misses trainers that hang as they start.
- By the code, a new region's first load raises `FreshetStatusCritical` in the training site for as long as it takes.
- By the code, `freshet expire --accept-data-loss` still deletes held rows if the silent mirror returns just before it runs.
- Not tried: overload, moves of seats, a change of group 0's leader while an alert is pending, and the cost of the intake's new lock.
