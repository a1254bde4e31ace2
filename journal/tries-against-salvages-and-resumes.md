# Tries against salvages and resumes

A model that wrote neither [the rule for salvages](salvage-only-on-proof.md) nor [that for resumes](a-resume-begins-an-era.md) tried to break both on the real programs.

## What broke

[710](bugs/710-audit-excuses-old-values-after-a-resume.md) is a check that the audit had lost. [711](bugs/711-merge-adds-rows-to-a-mirrors-empty-table.md), [712](bugs/712-merge-in-flight-passes-a-comparison.md)
and [713](bugs/713-salvage-undoes-a-rollback-of-no-rows.md) are one kind: something found rows right, and the origin had no note of it in time. Random rescues showed none of them. Each came from asking who leaves a row alone, and when it says so.

Six of the audit's scenarios on seed 710710 all broke `order`, and four broke `absent`. Those were [700](bugs/700-yielded-row-before-its-writers-earlier-batch.md) and [703](bugs/703-yielded-row-was-not-found.md).
After those fixes `cold-starts` and `restore-relays` held on that seed, with the stricter checker. `restore`, `restore-host`, `restore-aside` and `override-merge` were not played again.

## What held

| try | result |
|---|---|
| 36 random rescues, three on each cluster. Backups by `cp -al`, of stopped and of paused nodes. Publishes, deletes, imports, rollbacks, true resumes, and killed or emptied hosts and relays before the loss, beside a second table under load. Then an override, a false resume, a region that returns after `reopen`, or only a host's folder. | Every row was what a model of `merge`, `rebase`, `take` and `--unproven` gave. No host went backward in 8,318 scans, and no backup changed. |
| An upgrade from `cce6a6c3` by the manual, and then a rescue from the backup of its step 2, with an old export, killed relays, and a resume while the origin was closed. | None of 998 lookups failed in the upgrade. The rescue was exact. Links to every running node's folder stayed as they were. |
| A release that was imported, completed and promoted between two resumes, all lost. | `reopen` refused until the salvage was imported, also after a false resume with an import of its own. With the region away at the override it took a second override. No host served a part. |
| A salvage with `--doubtful keep`, or with no choice. | It proved no receipt. |
| A replaced trainer, from an era that the override began again. | It was refused. |
| Losses and steps backward, planted after a resume in the lab's record. | Caught. |

## Left as it is

- An export from after a resume is refused beside any folder from before it. `cce6a6c3` took that, since its resumes began no era. The refusal says what to do, and the manual now lists it.
- If a falsely resumed origin creates a release under the name of a lost one that is live, `reopen` needs no `--force`, and hosts refuse that release. It says so. That is the cost of [402](bugs/402-lost-namesake.md).
- With two lost resumes and every folder that knew of them gone, hosts go backward, as the fault model says. Nothing is left that could prevent it, but only because resumes begin eras, and every upgrade has one.
- Nothing refuses an override in the last era. That is 100 overrides after resumes are refused.

## The argument for 113

It shows that an origin with bounded memory must forget some delete, and not that it had to forget this one. That is enough, since the case ends in a refusal and the salvage keeps the rows.
