# Retiring base blocks `export --at`

**Fixed.**

**Found by.** A model that tested the operator's tools.

**How it showed.** The export was refused because a table had been dropped.

**Cause.** A retired first release's tables stay in the list of all tables.

**Fix.** `export --at` leaves out retired releases, unless their tables are named.

**Test.** `TestAnExportOfOneMomentPassesOverARetiredBase`.
