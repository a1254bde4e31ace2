# A merge added rows that a mirror had found rightly absent

**Fixed.** Found by a model that tested [the rule for salvages](../salvage-only-on-proof.md), on the real programs.

**Cause.** A mirror noted a comparison only when it read rows, and it reads none of an empty table. On a backup from before the first publish, `--doubtful merge` then added all the lost ids that the mirror's model lacks, and exited with 0.
With one row in the backup it would have asked. Under managed collisions such an id is served its old row, where it should get the shared one.

**Fix.** A mirror notes the comparison in every group before it lists a table's ids. That also puts a note before its first read, where there was only one after.

**Test.** The case `20-0` of `test_a_merge_replaces_no_row_that_a_mirror_found_right_on_a_backup`, which failed before.

**Cost.** One entry for each table and group at each attach. An attach that is then refused for extra rows counts as a comparison too.
