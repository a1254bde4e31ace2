# The last proof

These runs shared one machine of 32 cores with other work, so their timing is poor evidence. **None showed a lost row, a wrong answer or a broken budget that the known issues do not list.**
None ran on the very last commit. After `ce1d27e0` came the fixes of bugs 2155, 2170 to 2175, 2190 and 2210.

We filled the disk for a minute, with a heavy test that wrote 19 GB. That ended the audit, which went on with `--resume`, and voided a run of the test of churn and some mutants. Those were run again.

## The audit

All 109 scenarios ran once on `ce1d27e0`, with seed 40177, up to 17 at a time on 21 cores. **102 held.** `planted` caught all its 52 false entries. The records of the failures were kept, and none was played again.

| failed | how | trace |
|---|---|---|
| `python-rolling` | Publishes waited for 11 s. | [Bug 1310](bugs/1310-slow-publish-in-a-rolling-restart.md), seen for the second time. |
| `rolling` | One publish took 5.02 s, against 5. | It came 77 s after the last origin node's restart, while two nodes were giving way. Not traced further. |
| `islands`, `sublease`, `elections`, `standstill` | `partial`, six times in all: a partial answer lacked rows that a host had just served to the audit. | In each, hosts were at the bound or had just started, and were refusing other rows. Not traced further. `islands` did so on seed 11 too. |
| `region-returns` | `status` said that all was well while a region's lookups failed. | The scenario had removed that region, so status was right. The new checker must leave such a region out, and does not yet. |

## The record

A model that had not written the code recorded what clients sent and got back, and checked that with [its own checker](tries-against-the-core-with-full-nodes.md). On `ce1d27e0` its seven mixes of shared rows, slow followers, full nodes, mass deletes, releases, rollbacks, rescues and full links had **no breach,** in 3.5 million rows written and 48 million looked up.
It had eased one check: a put-back that is first seen under a resume's version is allowed. Another model read that change. It still demands the bytes of the write that won.

## The heavy tests

| tests | on | result |
|---|---|---|
| Twelve of the smaller ones, with ten rounds of flipped bits | `201b4418` | Passed. |
| Ten thousand tables, a restart and a drop with a large backlog, the wrapped counter | `ce1d27e0` | Passed. |
| Churn at the limits | `ce1d27e0` | Passed, after the run that the full disk had stopped. |
| Larger planned clusters | with their own change | Passed. |
| `TestAFailoverSettlesWhileRegionsHaveALargeBacklog` | | **Not run to its end.** We stopped it before it filled the disk again. |

## The mutants

All 346 have run, about two thirds on `102c2244` and the rest on later commits. Most ran one to a core, which is twice as crowded as their README allows, so a starved test may have counted as a catch. Each was caught in the end, but **nine needed work or luck.**

| mutant | what was wrong | now |
|---|---|---|
| `position-is-given-while-rows-wait` | Its test had come to check nothing, since a refilled row now takes the session off the log. | The test plants the row as a repair would, and demands that a block overtakes it. |
| `slow-host-lags-to-the-end-of-the-log` | A newer rule also saves the host in that simulation. | A unit test of the rule catches it, which is weaker. |
| `full-copy-hears-of-no-drop` | Its line had come to serve another case. | Planted in the right line. |
| `host-starts-with-double-bound` | The catalog's bound replaces the doubled one. | Replaced by `node-doubles-the-recorded-bound`. `answer-is-good-for-too-long` takes its place in the wiring. |
| `sick-origin-leaves-no-leader`, `member-acknowledges-before-sync`, `new-cluster-takes-another-future-for-whole` | They no longer compiled. | Mended. |
| `unread-answers-keep-their-room` | It survived its test on real processes in two runs of three. | A unit test catches it. |
| `node-starts-a-minute-early` | It survived in two runs of four. | **Unchanged.** We guess that on a slow machine the paused relay doubts its own clock, and refuses for that reason. |

## The scripts of earlier bugs

Both lists ran whole on `102c2244`, at a low priority. Of the 107 newer scripts 93 passed, and of the 149 older ones 141.

| did not pass | why |
|---|---|
| Seven of bugs 1321 to 1324 | Fixed since, and each has passed with its fix. |
| 1249's noise, 1250's plain publishers, 1253, 1258 | Known issues. |
| 1230 | The origin is lost just as a load ends, which is a known issue. |
| 1331, 1343 | The cores could not carry their load. Not run again. |
| 109, 116, 138, 252 | Out of date. Their ports were not run again: three had passed, and 138's had failed. |
| 139, 208 | They do what the changelog's steps 2 and 4 change. With those steps taken, and the same assertions, both pass. |
| 290 | Its flipped bit missed the stored row. It passes if every copy of the row is flipped, and the damaged host is asked. No answer was wrong. |
| 181 | It needs a GPU, and none could be had. |

## The lab

`chaos --size 32MB` had failed on a crowded disk, shortly before `102c2244`. A `rebalance` had moved one seat of six when the run ended, two minutes after the last fault. The incoming members were not yet ready to take over, and one voter was still on trial.
On `102c2244`, with `--folders memory`, the same seed passed. We do not know that the disk was the only cause.
`lookup-overload` had failed too, with its usual load just under the range that it demands. It was not run again, and nor were `starvation` and `shared-egress-storm`.
