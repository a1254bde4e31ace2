# Tries against the last fixes

A model that wrote none of them tried the fixes of bugs 700 to 734 on real processes, on four busy cores. It looked only for losses and wrong answers.

| try | outcome |
|---|---|
| Six Python writers pipeline writes and deletes of 24 shared rows, in an exact and a rounded table, for 100 s. Writers and origin nodes are paused and killed, and a host is read throughout | Held, over 105,297 acknowledged rows and 12 killed writers: a writer's versions rise, they follow real time, a version has one value, "not found" is true, no killed writer's row is served over a later one, and the host ends with the last row |
| The same with two rollbacks | The checks of order and of values held, over 76,632 rows. Those of "not found", of killed writers and of the last row were off, since they knew nothing of restored rows |
| A salvage is imported plainly, with `merge` and with `rebase`, on a backup that has since had an import, an empty export, a rollback of no rows, or a mirror with `initial=False` | Held: each refused, and changed no row |
| A trainer attaches during an import, while an origin node is dead or paused | Held: the import failed, and the table had only the trainer's rows |
| The same with `initial=False`, and no fault | [789](bugs/789-import-goes-on-beside-a-lazy-mirror.md) |
| A new cluster is loaded from the middle of a first import, from a salvage of a later release, and table by table | Held: each import failed, also when it was repeated, and said what to do |
| A fixed seed restarts after its table has had another run | [785](bugs/785-seed-after-a-rollback-into-its-run.md) |
| Options change, and the rows go back by an export of a moment, or by a rescue | [787](bugs/787-export-of-a-moment-drops-options.md), [788](bugs/788-lost-options-on-a-backups-rows.md) |

No writer was far away, and compiled rankers (722) and the races of 712 and 731 were not tried.

One refusal was seen, and not looked into. After a restore and a resume, with no writer since, a rollback to a later time said that the history had a gap. It worked once a writer had been opened before that time.
