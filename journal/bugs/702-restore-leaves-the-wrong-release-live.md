# A restore that could not switch left the wrong release live, and succeeded

**Fixed.** Found by a model that tested the fix of 610 on the real programs.

- **How it showed.** `freshet import export --table users@v2` in a new cluster warned, and ended with status 0. Every lookup said "not found", under "All is well". A salvage, and an old export with rows of `base`, took the same path.
- **Fix.** Such an import fails once it has loaded its rows, if the live release is empty, or if it has just filled both that and one which the old cluster may have served. The error names the commands. A pending switch to that release counts as the operator's choice.
  A salvage now records the live releases, from its folders' catalog, so that one which was only loading raises no alarm.
- **Tests.** `TestARestoreThatLeavesTheWrongReleaseLiveFails`, which failed first, and `TestWhichRestoresFailForWantOfASwitch`.
- **Cost.** A script that imports and only then promotes stops at the import. An old export of a cluster that had a complete release beside a live `base` fails once, although nothing is wrong.

A salvage could switch by itself, as an export does. But the regions are emptied only after its import, so it could not wait for them, and its `redelete` is still to come.
