# Proving a release again after an override

A release is complete as of one version of each group, and a host that has passed those versions answers from it. An override raises every version, so afterwards every frontier passes, whatever was lost.
Readers found 2,165 of 10,000 rows of one release ([107](bugs/107-part-of-a-release-goes-live.md)), and 27,232 of 60,000 of another ([108](bugs/108-reopen-serves-half-a-release.md)).

| option | outcome |
|---|---|
| Want one row in each table. | It was the rule. It passed both cases, and refused a model that had been removed ([117](bugs/117-removed-model-blocks-reopen.md)). |
| Make every completion void at an override. | Not built. The live release would stop answering after each rescue, even a whole one. |
| Record the number of rows at completion. | Not built. Training and expiry change it, so it proves nothing later. |
| Hold the completion's versions against how far the log and the salvage went. | Chosen. |

At an override a group notes its last version. After a table's last salvaged row, the import logs the salvage's frontier in each group. `reopen` wants one of the two to reach the completion.

A salvage may be imported before the override, and then takes versions above the lost ones. So those do not count as the log's.
A release that is live nowhere goes back to loading unasked only once its salvage has been imported. Otherwise a `reopen` that came too early would discard a standby release that the regions still have.

**What is left,** by reading: after `freshet resume` on a backup, a publish takes the log past the lost completion, and `reopen` then takes the log for proof. Marking a completion that only the regions knew of would close that.
