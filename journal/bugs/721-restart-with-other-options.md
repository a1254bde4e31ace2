# Rankers scored a restarted trainer's rows with the old options

**Fixed, unless `other_run="replace"` is given.** [Bug 186](186-stand-in-with-other-options.md) had left it. A trainer that restarted with `mode="mean"` published rows at once, and its options only with its receipt. Until then rankers summed.

- **Fix.** `attach` refuses other options than those in the table's receipt, before any row. Running rankers would all have been refused in the end, so the refusal now comes to the one program that can be mended. The number of rows may differ, as it may grow under a mirror.
- **Rejected.** Recording the options at the load's beginning only narrows the gap: rows and the catalog travel apart, and an answer does not say which catalog its rows belong to.
- **What remains.** `other_run="replace"` lifts the refusal, and the message says to stop the rankers first. The same gap follows a rollback across such a start, until that has ended.
- **Test.** `test_a_restart_with_other_options_is_refused_before_any_row`.
