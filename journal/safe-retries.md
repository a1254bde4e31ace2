# Retries, order and fences are decided when an entry is applied

**The problem.** A trainer keeps many publishes in flight, and a change of leader loses some of them. A retry must not land
twice or over a newer value, and a replaced trainer must not land at all. A leader's own checks die with the leader,
so the ledger decides, from the log.

| order of a writer's sequences | trouble |
|---|---|
| Each must be the last plus one | A publish that the trainer gave up on blocks all later ones. A caller that does not split by group cannot number them. |
| Each must be higher than the last | If 5 is lost and 6 lands, 5 can never be published. |
| **Higher than the last, and a request may name one that must come first** | One more field. |

These were reasoned about, and only the last was built.

**An epoch is a version of group 0,** so two trainers that start together cannot pick the same one. Taking that version changes
nothing else. In the first draft it also moved the writer, and then a first attempt that landed late would have fenced the second.

At first any number was taken for an epoch, and one open with the largest locked that name for good. A group cannot judge an epoch by its own
versions, since group 0's may be hours ahead after a clock step. So a leader asks group 0 for a new version before it logs an open, and refuses an epoch above it.

**Bounded.** A group remembers 64 publishes of each writer. A writer that it has forgotten it refuses, so forgetting cannot undo a fence. But it does stop
a trainer: with one list of 4,096, a job that restarted under new names fenced a live one. No bounded memory can both take every new name and fence nobody.

| when the list is full | trouble |
|---|---|
| Refuse new names while all writers were active lately | The flood then keeps new trainers out. And "lately" is read from versions, which stand nearly still after a clock step. |
| Forget the writer with the fewest publishes | Once the list is full of dead veterans, each newcomer pushes out the one before. |
| **Two lists, each forgetting its least recently active: 65,536 writers that were only opened, and 16,384 that have published** | It takes 16,384 other writers, all publishing to a group between two publishes of a trainer, to stop it. |

These too were reasoned about. The lists cost nothing until they are used, and by arithmetic at most about 50 MB a group.

**Finding leaders.** A timeout cannot tell a paused leader from a busy one, and a 64 MiB layer would need a long one.
So a client watches every origin node, and moves the moment another claims a higher term.

**Overload.** Forty trainers each offered batches of 25.6 MB, for 20 s, to three nodes holding 26 MB of rows.
7.8 million rows were acknowledged, no node's resident memory passed 460 MB, and no leader changed.
