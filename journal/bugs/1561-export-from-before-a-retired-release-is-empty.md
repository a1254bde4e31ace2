# `export --at` succeeded without the release that was live at that time

**Fixed.** Found by a model that tested the changes to imports, exports and releases, with a script on the real programs.

**How it showed.** Base was live at the chosen time. Since then v2 had been created and promoted, and base retired. The export succeeded, with no row of that model. Beside a second model its restore succeeded too, and hosts answered "not found" for every row.

**Cause.** An export leaves retired releases out, and failed only for a retirement while it ran.

**Fix.** An export of one moment fails if a model has switched since, and none of its remaining releases was complete then. The catalog does not say when a release was retired. So if an older release was complete at that time, the export still succeeds with that one.

**Test.** Without the fix, `TestAnExportKnowsOfSwitchesAndRetirementsSinceItsTime` got an export where it now wants a refusal.
