# No dense layer over 1 MiB could be rescued

**How it showed.** The import of a salvage retried for two minutes and failed. A member that had come back after an override stayed at `it is merging them into the group`.

**Found by.** A tester of the operator's tools.

**Cause.** A node's port holds every request but a publish to 1 MiB, and `Rescue` was not listed as one.

**Fix.** It is now limited and counted as a publish is.

**Tests.** `TestASalvageWithALargeLayerCanBeImported`, `TestAMemberThatComesBackBringsALargeLayer`.

**Cost.** None.
