# Tries against the roster of mirrors

A model that had not written [the fix of bug 1250](bugs/1250-expired-rows-and-restarts.md) tried it on real processes: three origin nodes, three groups, and a `ttl` of 10 or 20 s. Each try ran once, unless a bug's file says otherwise.

| try | outcome |
|---|---|
| Folders of `c18d1f92`, with 10 s of a `ttl` of 20 s counted | They opened with every row and the same clocks. Idle ids expired 10 s of training later. An untrained table kept its rows. |
| With a mirror missing: two nodes wiped in turn, one restarted, then all killed | The roster came through the snapshots, and the row stayed. `freshet verify` was complete each time. Idle ids expired once the mirror had returned. |
| One worker killed and restarted under its name; all restarted under new names | Expiry went on. |
| One worker ended by SIGTERM, or replaced under a new name | The clock stopped, with a warning, as documented. |
| A dead mirror's peer paused, after a newcomer had joined | **The row expired:** [1995](bugs/1995-a-peers-pause-forgets-a-dead-mirror.md), fixed. |
| A dead mirror's only peer restarted under its own name | The row expired, as the known issues say. It now has `TestADeadMirrorIsStillMissingAfterItsPeerRestarts`, which is expected to fail. |
| Closes as the leader stops | **The clock stopped:** [1996](bugs/1996-a-close-is-lost-with-its-leader.md), since fixed. |
| A flush, and an end with no close | **The clock stopped:** [1997](bugs/1997-a-trainer-that-ends-well-stops-the-clock.md), since fixed in part. |

No row expired before its `ttl`. A stopped clock gained 3 s when group 0 lost its leader.

**The tests.** The one changed test only names the new protocol, and is as strict. Nine rules were taken out in turn, and each of the eight new unit tests failed for at least one. After the fix of 1995 none failed without a new leader's wait, so `TestANewcomerThatJoinsUnderANewLeaderMakesNobodyForgotten` now does.

**Not tried.**

- A sharded job, or a real elastic launcher.
- A mirror that reaches the leader of group 0 only through another node. Its reports seem to stay there, so it would count as silent.
- A full origin. One refusal of a trainer's new ids seems to start every table's clock for a minute. That has no expected failure yet.
- An `override` or a rollback while a mirror is missing.
