# Tries at breaking fills, tails and positions

A model that wrote none of the code tested what relays and hosts have gained since dbe9fe4c: positions with a hash, blocks that alias their frames, a fill's tail, fills for receivers that were long away, and rows that move between slots.
It had nine cores, which other work kept overloaded throughout. So these runs say nothing about timing.

## What was found

- [A tail left a change to the backlog](bugs/1010-tail-leaves-a-change-to-the-backlog.md), which gave wrong answers for a moment. Only reading found it. Neither the recorder nor the simulation below saw it on the unfixed code.
- [A rescue brought back the receipt of a dropped table](bugs/1012-rescue-brings-back-a-dropped-receipt.md).
- [The lab's chaos named no release](bugs/1011-lab-names-no-release.md).
- **The audit's `readyz` checker can accuse a host wrongly in `lifecycle`, and that was [mended later](the-audits-false-alarms.md).** A host passes `/readyz` while any of its models is ready, once a target has gone by since its start. The checker asks only `base` and `ads`, and that scenario has two other models.
  It reported four probes of a host that had started 23 s earlier, under a target of 20 s, and still refused a partition of `base`. The record does not have the other models' answers. The checker should ask them too.

## A recorder that holds each row to the frontier

The answer for an id that never existed gives a host's frontier. A throw-away program asked for such ids before each lookup of 3,000 rows, and required every row to have each change up to that frontier.
It also checked that each value was published under its version, that each absence was true, that no row went backward, and that all copies converged. The bound was off, so that a host answered while it was being filled.

The tables were exact, rounded, `auto`, int8 and dense. One write in eight was a delete. One table lost and regained 15 of each 16 rows, and stayed thin for longer than tombstones are kept.
Two relays and three hosts were each paused, stuttered, killed, or started on old or empty folders, all at once and every few seconds.

| run | rows written | rows checked | sessions filled, compared, rejoined | breaches |
|---|---|---|---|---|
| default memory | 1.6 million | 25 million | 97, 81, 246 | 0 |
| 16 MiB for feeds, mostly pauses | 3.0 million | 37 million | 70, 281, 63 | 0 |
| 40 Mbit/s for all feeds in the region | 1.6 million | 54 million | 143, 101, 61 | 0 |
| the same, with bug 1010 fixed | 1.6 million | 52 million | 146, 90, 66 | 0 |

A variant of `TestFaultsWhileLongFillsHaveTails` had more pauses and deletes, checked its hot rows on every node at each step, and compacted at one free slot. It passed 40 new seeds.

## The audit and the lab

All ran on seed 101077, at 042093c9 unless it says otherwise.

| run | outcome |
|---|---|
| `together`, `falling-behind`, `tangle`, `tombstones`, `chaos-direct`, `bulk-delete-chaos`, `mixed-folders`, `change-in-chaos`, `restore-and-wipe`, `no-bound`, `audits`, `standstill`, `power`, `releases`, `rollbacks`, `replace-ahead` | All held. |
| `lifecycle` | **Broke** `lifecycle` (bug 1012) and `readyz` (above). With bugs 1010 and 1012 fixed, all held. |
| `large-layers` | **Broke** `converge`: the origin did not answer the last read of one partition, though every host had been found equal to it. A starved machine [has done that before](runs-of-the-audit.md). It was not run again. The mesh also refused for minutes, which is a known issue. |
| `names-return`, `restore-relays` | The first was stopped part way, and the second did not start. |
| the lab's `chaos --size 16MB` | **Failed** by bug 1011. With that fixed it **failed and was void**, on cores that were 97% busy: only 32% of the rows looked up were served. None of its 7.8 million checked rows was wrong. |
| the lab's `storm --size 16MB` | **Failed and was void**, on cores that were 89% busy. None of 20.9 million rows was wrong, and no other region refused. But Europe was not ready 40 minutes after its cut, and `others_rise` was 2.2, where 0.1 is allowed. |

That `storm` is not explained. The links used 95% of their budgets, and the backlog had grown before the cut, so this size may simply leave no room. Run it at 128 MB on quiet cores, beside an earlier commit.

## Tests that had changed

- In `fanout`, the planted bug `noBranch` became `blindNames`. That is stricter, since the model now also fails if one name is given to two sets of rows. With the old bug planted in the log itself, the story `dead_branch` still fails.
- `held_test` asks the same of the new comparison, and also that another sum is no match. `survivor_has_more` has the same rows, and two more blocks are sent and skipped.
- `TestAHostThatCannotDecodeALongTailComparesNextTime` no longer expects the session to end, since it now goes on by design. It still requires a comparison next time, and every row.
- `bench/shard` has gained two figures. Its workloads, limits and checks are those of b66370e3. The new p99 counts only lookups that were answered by nodes with no fault.

## Afterwards, on cores with room

These used the product of `54767bc2`, and ran side by side on cores of their own.

| run | outcome |
|---|---|
| `storm --size 128MB --speed 12 --seed 9871` | Passed, with 116 million rows checked. Europe was ready after 1,035 model seconds, and `others_rise` was 0.01. |
| the same with `dbe9fe4c` | Passed, with 1,034 and 0.01. So the failure at 16 MB does not show at this size. It was not played again at its own. |
| `chaos --size 32MB --seed 9872` | Passed, with 37 million rows checked and no violation. 1,130 publishes failed, the first of them while a cold start waited for relays. |
| the first 57 of the 327 mutants | All were caught. The run was then stopped for lack of time. |

The three lines that bug 1011 changed in the lab were read by a model that had not written them. They name the release that the lab trains, and change no limit.
`starvation` was not run, and the lab's `tangle` only once, earlier.
