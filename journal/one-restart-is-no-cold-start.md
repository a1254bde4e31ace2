# One restart is no cold start

**Problem.** In `chaos --size 16MB --regions 2` at `bb1186fc`, at most one of 12 hosts was ready from model minute 28 to 77. We suspected the new
[wait for every relay](witnessing-a-cold-start.md), the [one rule for a restart](one-rule-for-a-restart.md), and false freezes.

The logs show three cold starts, which held group 0 for about 20, 20 and 125 real seconds. The bound is 90. Two ended only by `freshet resume`.
The last took so long because faults kept some relay away all the while. Yet in none had two members restarted together. Each time one restarted while another was paused or cut off.

A member that hears of a restart, and cannot reach the third, must assume that the third has restarted too. But the third came back, heard of the same restart,
saw that the first was unchecked, and gave up its own word. So two members that had never stopped each doubted the other, until the relays or a person spoke.

## Options

| option | verdict |
|---|---|
| The lab's operator also resumes without absent relays | It would hide that a restart beside a pause can need a person. Not built. |
| A member keeps its word until it hears of a second restart | Unsound. It could vouch for the first restored member, and lead with it, while the other is still down. Not built. |
| Any two members that were once checked in this run are checked again | Unsound. One may have restarted on an old disk, and heard the word before it caught up. `TestAMemberThatHadNotCaughtUpIsNoSurvivorOfTheNextRestart` fails with it. |
| **The same, if each was a voter and had caught up while still checked, and they agree on the roster** | Chosen: [`checked.go`](../internal/publishing/group/checked.go). Every quorum had one of the two. It costs one field in an answer. |

`TestOneRestartBesideAMemberThatIsOutOfReachIsNoColdStart` fails without it. The lab's operator is as strict as before, and the report counts its `operator_resumes`. No test was replaced.

A relay that came back from a suspension was also logged as having "versions that this leader lacks". It is now "not fed yet".

## Wrong guesses

- *That the outage was all new.* `8be687e0` has at most one host ready from minute 21 to 66 at this size. The links have 0.53 Mbit/s, and the regions pass the bound by minute 18.
- *False freezes.* The logs have four, of 0.1 to 0.4 s.

## Runs

One run each, with two regions, speed 10 and seed 1. The first two ran side by side on eight cores that were 93% busy.

| scenario | program | `late_share` | `ready_after_s` | violations | resumes | outcome |
|---|---|---|---|---|---|---|
| `chaos`, 16 MB | `8be687e0` | 49.7% | 742 | 0 | | passed |
| `chaos`, 16 MB | `712b9ddc` with the fix | 52.4% | not within the run | 0 | 0 | void: the last three hosts were ready just too late |
| `chaos`, 48 MB | with the fix | 40.2% | 614 | 0 | 0 | passed, on cores 84% busy |
| `origin-faults`, 32 MB | with the fix | 0.18% | 0 | 0 | 0 | passed, on cores 91% busy. Three cold starts ended by themselves |

With the fix `chaos` had no cold start to be witnessed. Whether a restart meets a pause depends on timing, though: a third run, without the fix, had ended none when we stopped it at minute 28.
Hosts come back later than at `8be687e0`, probably because each restarted host now waits for its frontier.
We did not run `8be687e0` at 48 MB, where [an earlier run](hurrying-a-frontier.md) left 31% late. Nor did we run `chaos` at its own 128 MB, or `disk-faults`.
