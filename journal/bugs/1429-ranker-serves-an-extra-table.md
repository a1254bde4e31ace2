# 1429: A `Ranker` served a release that had an extra table

**Fixed in part.** A model that tested the clients found it.

**How it showed.** A new release added a feature whose embedding was summed with the item's, so the tower kept its shapes. A ranker of the old build served it, with scores that were off by 14.7, in three cases:

1. The configuration listed an empty table of that name, as the manual advises.
2. The old release had been retired with `--force`.
3. The ranker was started after the switch.

**Cause.** The `Ranker` looked only for tables that the previous release did not list at that moment.

**Fix,** in Go and C too. A ranker remembers the tables of the release that it serves, and also compares which of them a mirror has *trained*, by the towers' records and the receipts. That closes the first two cases.

**The third is open.** The tower's record names `brands`, and the model has no stand-in for it. But the same is true of a ranker that serves only the user's side of a model with two towers, and of one that looks rows up outside its `Ranker` and passes them in. Both are ordinary, and right.
Comparing with an older release does not tell them apart either: the user's side is right to ignore a new feature of items. Refusing would take a new argument that says which tables a ranker leaves out, and would stop those programs until they gave it.

**Tests.** `test_a_ranker_stays_though_its_release_lists_the_table_too` and `test_a_ranker_does_not_move_to_an_extra_table_once_its_release_is_retired` moved before the fix. `TestATableThatBothReleasesListIsNewIfOnlyTheLaterTowerWasTrainedWithIt` has the rule in Go. `test_a_ranker_of_the_old_build_is_refused_though_it_starts_after_the_switch` is expected to fail.
