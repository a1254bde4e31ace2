# An export listed a retired `base` as empty, and its import emptied another cluster's

**Fixed.** Found by a model that tested the operator's tools. The same model found 1451, which has the same cause.

**How it showed.** A standby served `base`, and was refreshed from a cluster that had retired it. The import deleted all 1,000 rows with no question, while hosts served them.
And after a switch, a nightly `export --table items` went on exiting 0, first with the old release's rows and then with none (1451).

**Cause.** A first release's tables stay in the configuration when it is retired, and an export took them for empty tables.

**Fix.** An export leaves out the tables of retired releases, and refuses one that is asked for by name. It refuses a name with no release once `base` is live nowhere, as the other commands do. An older export asks before it deletes, [since it shows no receipt](1211-old-export-empties-a-table.md).

**Test.** `TestAnExportKnowsOfSwitchesAndRetirementsSinceItsTime`.
