# `export --at` recorded the releases that were live now

**Fixed.** Found by a model that tested the operator's tools.

**How it showed.** v2 was promoted just after the export's time. The restore exited 0 and promoted v2, though v1 had been live. If v2 was created after that time, the restore served the empty `base`.

**Cause.** The manifest had the present switches, whatever the time of its rows.

**Fix.** The origin says when each release was last switched to, by the catalog's revision, which is never behind the clock. If any switch may be later than the export's time, the manifest names no live release. The restore then switches only if one release alone has rows, and otherwise asks.
The catalog keeps no earlier switches, so the export cannot name the right one.

**Test.** `TestAnExportKnowsOfSwitchesAndRetirementsSinceItsTime`.
