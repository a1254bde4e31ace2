# Rankers scored a restarted trainer's rows with the old options

**Fixed.** [Bug 186](186-stand-in-with-other-options.md) had left it. A trainer that restarted with `mode="mean"` published rows at once, and its options only with its receipt. Until then rankers summed.

- **Fix.** `attach` refuses other options than those in the table's receipt, before any row. Running rankers would all have been refused in the end, so the refusal now comes to the one program that can be mended. The number of rows may differ, as it may grow under a mirror.
- **Rejected.** Recording the options at the load's beginning only narrows the gap: rows and the catalog travel apart, and an answer does not say which catalog its rows belong to.
- **The rest.** At first `other_run="replace"` lifted the refusal, and a rollback across such a start had the same gap. Now no load changes recorded options: not a trainer's, not a rollback, and not the import of an export. Each refusal points to a new release, whose options arrive before its rows are served.
  For a table from before receipts, `attach` goes by the tower's record.
- **Still possible.** The import of a checkpoint clears the options, since it has none. The next trainer may then have any, as the table of what nothing records says.
- **Tests.** `test_a_restart_with_other_options_is_refused_before_any_row`, `test_other_options_are_refused_though_only_the_tower_has_recorded_the_old_ones`, `test_neither_a_rollback_nor_an_export_brings_rows_with_other_options`.
  `test_a_rollback_brings_back_the_options_of_its_rows` now changes the number of rows, since it can no longer change the mode. Tests that attach unrelated models to one cluster's tables turn the check off.
